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

On a quiet Zen 3 VM, with 12 disks and 69% live data, three alternating runs of 8 s of this commit and its parent:

| Writes/s | TLS records | OCB records |
|---|---|---|
| Saturated | 28,100 to 31,700 | 32,200 to 34,000 |
| 30,000 offered, Zipf | 24,700 to 25,600 | 25,600 to 29,900 |
| 30,000 offered, uniform | 25,900 to 28,100 | 29,100 to 30,000 |

**The expectation that the cipher would restore the full rate was wrong for this processor.** The servers still use 12 cores at the peak, which is one per server.
Their profile is flat and consists of passes over memory: copies into and out of sockets and tmpfs 22%, the cipher 12%, CRC32C 10%, framing and gathering 7%, clearing of socket pages 4%.
A write cost them 240 µs at 20,000 writes/s and about 400 µs near the peak, which suggests cache misses or more cleaning; neither was measured. Smaller entries, and receiving into the disk buffers, are untried.

A command of commit 77667fd imported and exported a volume on daemons with this change, and the reverse.

## Review

A model that did not write the layer read it. It found no way to read, alter or replay a payload without the key. This is no formal analysis.

| Subject | Result |
|---|---|
| Keys and nonces | Each connection and direction has its own secret. The 64-bit counter continues across key updates, so no nonce repeats |
| Key updates | The header is not associated data, but an altered flag selects another key, and an altered size moves the tag. At 2^33 blocks per key, the birthday term is about 2^-62. The retained secret yields only later keys |
| Downgrade | The PSK binder and Finished cover ALPN, and the alternative is AES-128-GCM. A server accepts `firn-ocb` only as the first protocol; that is now documented for later clients |
| End of the handshake | No tickets, early data or read-ahead, so OpenSSL neither sends nor consumes a byte after Finished. The remaining input fits the decrypter's buffer, which has the same size |
| Unverified bytes | They are in the caller's buffer until the tag is checked, and stay there after a failure. All callers receive into private memory and discard it then. **Decrypting straight into guest memory would break this**; the header now says so |
| Operations in place | **Changed.** They passed one address as source and destination, which works, but which libgcrypt's manual forbids. They now pass a null source |
| Initialization | Once, through a local static. **Changed:** it required the header's exact version or a later one, so a library that satisfied the package's dependency could have ended a daemon at its first connection |

A separate program compared libgcrypt 1.10.1 with OpenSSL for every size from 1 to 16,384 bytes, four times each: in random parts and alignments, in place and not, with empty last parts, and with an altered bit.
There was no mismatch with the default code of Zen 3, without VAES, without AES-NI, or in libgcrypt's FIPS mode. The AVX-512 hosts were not tested.
