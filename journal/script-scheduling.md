# Scheduling the scripts

CI took 24 of its 30 minutes, and running the Linux scripts in both modes added about 160 runs. The scripts ran in alphabetical order, 24 at
a time, whether they slept or kept three cores busy, and each linked its own binary.

They now share one binary and start longest first. Each occupies 1.25 times its measured mean load, and at least 0.6 cores. The mutations, which use four
workers, run beside the kernel tests and the scripts.

- The processor time of a script omits its detached servers, so the runner measures it from a child subreaper.
- Admission by the machine's current load was not built: a script's load comes in bursts, after it has been admitted.
- The first `costs.txt` is from an overloaded machine, which lengthens a run and so understates its load. Use `-update-costs` on an idle one.

## The guests starved

On 32 cores, `linux/single-appender-loses-record` has 200 s of timed rounds, but took 330 to 359 s with only 181 to 219 CPU seconds for its two busy
processors. Beside other load it reached the guest's 600 s, as did five more runs. The first guess was a stale `costs.txt`: it lacked 33 of 901 runs,
and understated the CPU seconds by 11%, which is too little.

The cause was Linux's autogroups, which divide the processors among sessions. Each detached server has its own session, whereas all scripts and
guests were in that of the test, and so shared the weight of one server. Each script now starts a session.
On a machine with a load average of 400 to 700, three guest scripts then took 152, 196 and 98 s. In the shared session they had taken 264, 288 and 169 s at best.

In a full run beside other load, the gain was smaller: `linux/single-appender-loses-record` took 315 and 329 s, with 251 and 282 CPU seconds.
One run of `linux/restart-in-linux-rename-hides-target` missed its race in all 60 restarts, so only its control still requires that failure.

The present costs are medians of those starved runs, so they still understate the load of the guests.

## A lockup in the boot

One guest's `kworker` locked up 2 s into its boot, and the script failed after 630 s. Three harnesses each repeated a boot that had crashed, and none
one that hung. `run-guest` now does both for all of them, and never repeats a test that has begun (`TestGuestBootsAgainOnlyBeforeItsTest`).
`softlockup_panic` was rejected, because it would also end a guest that a script pauses. The lockup itself remains; we assume the emulator's
[fault in patched code](guest-panic-fails-fuse-script.md).

On an overloaded machine, another guest hung in its setup with RCU stalls: one processor had run 8 timer softirqs in 10 minutes. Such a stall counts
as a lockup too, and `guest-init` sleeps once on each processor, so that a dead timer shows before the test. That fault was not reproduced.
