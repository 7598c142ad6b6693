# Small files

## The mix of `bench tasks`

The source is `strace -ff -y -e trace=%file,%desc snakemake --cores 2` on `test/pipeline/Snakefile`, after
`generate-reads run 50000 5000 2`. It runs 8 jobs.

| For each job | Trace | Benchmark |
|---|---|---|
| Software: opens, lookups of missing names, `stat` or `access` | 26 of 25 files, 17.5, 5.6 | 26 of 26 files, 18, 6 |
| Inputs: opens, bytes read | 2, 768 KB | 2, 786 KB |
| Outputs, `fdatasync` | 1, 0.75 | 1, 0.75 (`fsync`) |
| The engine's small files, renames | 2.4, 2 | 2, 2 |
| `mkdir`, `unlink`, `utimensat` | 1.5, 1.5, 1 | 1, 1, 1 |
| The engine's `stat`: found, missing | 34, 8 | 34, 2 and the polls |

The deliberate differences: the two temporary SAM files are omitted, because they would make this a test of bandwidth. The
engine's own start (1,700 opens) happens once for a run, and is omitted. The trace shows no page faults, so a library is read
as 16 KiB. The executor writes the result record, as on a cluster, so that the engine has something to poll.
The skew of the inputs and the 256 work directories (Nextflow's layout) are assumptions, not measurements.
