# N1390: With authentication, a daemon that outlived a snapshot restore never reached etcd again

**Found by:** an independent tester (a model), also in 0.2.0.

**Cause:** By etcd's design, a token names a raft index, and a member waits for that index before it judges the token. A restored cluster is far below it, so each request hung. Only a refusal discarded the token.

**Fix:** A process discards its token after 10 s of timeouts without a success. The delay doubles up to 80 s.

**Cost:** An etcd that hangs that long gets another password hash from each process.

**Test:** `test_token_that_gets_no_answer_is_replaced`.
