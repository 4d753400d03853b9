# N1501: On disks of very different speeds, some volumes starve

**Status:** no volume starves any more, but shares remain uneven. Release 0.2.0 was not run.

**Found by:** an independent tester (a model), who tried to break the fix of N1184.

**How it showed:** 32 equal volumes on eight agents overloaded three disks of 1 MB/s and five of 15 MB/s. They wrote 0.6 to 42 MB each in 40 s, and writes took up to 34 s. With all disks slow, each wrote 2.5 to 3.3 MB.

**Likely cause:** That of [N1500](N1500-mixed-disk-speeds-exceed-age-limit.md). A volume with a slow member in every column gets no credit, and its entries share an eighth of those disks.

**Since the fix of N1500:** In two runs, volumes wrote 8.9 to 46 MB and 16 to 111 MB, with a mean of 25 MB, and the longest writes took 3.6 and 1.7 s.

With the final check, they wrote 14 to 52 MB, with a mean of 27 MB, and the longest write took 2.4 s (one run).

**Test:** None of its own. The simulator did not starve a volume under this load, with 4, 8 or 16 agents.
