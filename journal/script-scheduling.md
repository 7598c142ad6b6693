# Scheduling the scripts

CI took 24 of its 30 minutes, and running the Linux scripts in both modes added about 160 runs. The scripts ran in alphabetical order, 24 at
a time, whether they slept or kept three cores busy, and each linked its own binary.

They now share one binary and start longest first. Each occupies 1.25 times its measured mean load, and at least 0.6 cores. The mutations, which use four
workers, run beside the kernel tests and the scripts.

- The processor time of a script omits its detached servers, so the runner measures it from a child subreaper.
- Admission by the machine's current load was not built: a script's load comes in bursts, after it has been admitted.
- The first `costs.txt` is from an overloaded machine, which lengthens a run and so understates its load. Use `-update-costs` on an idle one.
