# A record layer of AES-128-OCB

With relay, each byte is encrypted three times and decrypted three times. Debian's OpenSSL 3.0 does AES-128-GCM at 3.7 GB/s per core on Zen 3, and copies each record in both
directions. That took 45% of a volume's peak rate.

| Option | Verdict |
|---|---|
| A faster GCM, from ipsec-mb | Rejected: it is faster only with AVX-512 |
| AES-128-OCB from libgcrypt, keyed by the TLS exporter | Chosen: about four times as fast with AVX2 or AVX-512. The handshake and its forward secrecy stay |
| Encrypting a payload once, and relaying the ciphertext | Not built. It would save a third of the remaining cipher time, which is now 12% of the servers' and 13% of the agent's |
| A field in Hello and Challenge for the negotiation | Rejected for ALPN, which Finished authenticates, and which an earlier server ignores |

A sender encrypts from the caller's buffers into the send buffer, and copies only buffers below 1 KiB and the bytes around whole blocks. A receiver decrypts into its caller's buffer.
Only a record that exceeds that buffer is decrypted in place and copied, because no byte may leave before its tag is verified.

A key covers 2^23 records of at most 2^10 blocks, far below the 2^48 blocks that RFC 7253 allows. The unit test compares every record with OpenSSL's OCB.

## Gain

Two runs of 5 s each on a busy Zen 3 host, with 20,000 writes/s through vhost-user-blk, 12 disks on tmpfs, and cleaning:

| Cores | TLS records | OCB records |
|---|---|---|
| Agent | 1.73, 1.76 | 1.47, 1.49 |
| Servers | 6.50, 6.93 | 4.85, 4.84 |

A command of commit 77667fd imported and exported a volume on daemons with this change, and the reverse.
