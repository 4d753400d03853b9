# What the correctness fixes cost in speed

Two fixes touch the path of every write: [payloads are copied](bugs/N7-spliced-pages.md) into sockets, and
[TLS is on by default](bugs/K25-tls-off-by-default.md). Nothing was tuned afterwards.

## Method

A 32-vCPU AMD EPYC VM without other work runs the whole cluster. 5078e2d and c4f0800 alternate, three times each, and each run uses a new cluster per setting.

```bash
firn dev up --dir /dev/shm/cluster --servers 8 --disks-per-server 2 --disk-size 3G --agents 1 --no-faults \
    --set cluster.tls=true --set agent.replication=relay --set server.discard_delay=1d
firn volume create v --size 2G
URI=$(firn volume attach v --json | jq -r .uri)
firn bench "$URI" --yes --fill
firn bench "$URI" --yes --duration 6                                  # not counted
firn bench "$URI" --yes --duration 6 --flush-interval 8               # closed loop
firn bench "$URI" --yes --duration 6 --flush-interval 8 --rate 30000
```

## Results

| Random writes of 16 to 64 KiB | 5078e2d | c4f0800 |
|---|---|---|
| Without TLS, closed loop, writes/s | 35,300, 41,600, 42,500 | 35,800, 34,500, 37,500 |
| Without TLS at 30,000/s: p99.9, ms | 5.7, 0.29, 7.3 | 35, 0.38, 0.50 |
| With TLS, closed loop, writes/s | 23,300, 26,000, 26,200 | 24,900, 26,400, 25,400 |
| With TLS at an offered 30,000/s, writes/s | 22,900, 25,500, 25,400 | 25,600, 27,700, 24,900 |

Without TLS the median fell by 14%, but the ranges overlap. The copy is the likely cause; it was not measured alone. TLS copied before.

With default settings, the median peak of one volume fell from 41,600 to 25,400 writes/s, which on this machine is below the 30,000 that
a tenant can reach. The excess waits, and nothing is lost. The trust model decided that: a tenant cannot notice altered data, and an operator
whose network nobody else can reach can turn TLS off.
