# The rate of a rebuild

## Problem

One run rebuilt a server at 150 MB/s on 128 separate servers, against 1,100 MB/s on 32: 2.2 GB took 14 s.

## One machine

128 server processes with 512 disks and 64 volumes rebuilt a server in 2.6 s. Of that, 1.1 s passed before the controller saw the loss, and 0.4 s before it had chosen the
targets. Nothing grew with the number of servers, but loopback has neither the delay nor the uneven speeds of those machines.

**Question for separate machines:** where do the seconds go on 128 servers, for one server and for a rack? 128 one-core servers are the smallest cluster that showed the loss.

**Questions for the second run:** does the repair window keep half of the links' rate on 128 servers, and how long are writes at 70% of the capacity while a rack fails, returns and is rebuilt? The simulator's
links have neither TCP's sharing nor a processor cost.
