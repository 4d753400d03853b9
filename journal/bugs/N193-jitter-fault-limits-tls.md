# N193: With TLS, injected jitter limited each connection to 10 MB/s

**Found by.** An independent tester (a model), core part.

**Symptom.** Under `dev fault jitter all --max-ms 20`, a volume on four servers wrote 40 MB/s with TLS, and at least 160 MB/s without.

**Cause.** TLS encrypts only while at most 512 KiB are queued below it. The injector counted delayed bytes as queued, whereas on a real link they are in the
kernel's send buffer. That real links are unaffected is reasoning: the test machine's kernel has no netem.

**Fix.** Under jitter, the injector does not count the first 4 MiB, the default maximum of that buffer. A higher limit in TLS would cost memory for each stalled server.

**Cost.** None outside the fault injection.

**Test.** `FaultRuntimeTest.JitterDoesNotCountASendBufferOfBytesAsQueued`.
