# Bounding the load on etcd

## Question for separate machines

One machine gives 200 servers a few cores, so they cannot load etcd as 200 hosts do, and it cannot start 2,000 disks beside other work.
On 200 servers, 100 agents and three 4-core members with TLS: do 100 clients create and attach 3,000 volumes in 3 min, do all volumes
serve within 2 min of a power loss of every machine, are a rack's columns rebuilt at 200 a second, and does etcd survive a restart with authentication?
