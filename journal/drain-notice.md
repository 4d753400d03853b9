# Reaching an owner through its disks

A forced attach fenced an owner that did not answer it, even one that was saving writes on every disk ([N1115](bugs/N1115-forced-attach-of-unreachable-owner.md)). The options were judged on paper and in `spec/drain_notice.pml`.

| Option | Verdict |
|---|---|
| Wait, or refuse, while the disks see the owner | No bound: a guest can write for ever, and an operator could never take its volume |
| Ask through etcd | A host that is cut off from the control plane cannot read it |
| A notice at the disks makes the owner pause | The pause must be short, in case the attach is abandoned, so it can end before the fence |
| **A notice makes the owner acknowledge only stored writes** | Chosen. The guest keeps running, so this can last for minutes, and the fence then loses nothing whenever it comes |

The successor polls every member. Each keeps the notice in memory for 30 s, and adds it to its replies. The owner obeys it for 90 s after the last one, and reports its progress to the disk that sent it.
The wait ends when the owner has stored all that it had acknowledged early, when no disk has heard from it for a lease, or after 10 s without progress. Only a finite backlog counts as progress.

The model shows that a report must name its notice, because a delayed one could otherwise answer a later attach, and that a restarted owner must learn of the notice from its own fence.
It assumes that the fence follows the wait within 60 s. An owner that reaches no disk still loses its unsaved writes, and so does one whose agent stays down behind a firewall that drops packets.
