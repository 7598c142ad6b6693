# Metrics and dashboard

## Recording a request

At 300,000 requests per second, every core records durations. `BenchmarkRecord`, wall time per call, three runs on a
shared 32-core machine:

| Histogram | 1 goroutine | 32 goroutines |
|---|---|---|
| Prometheus client | 36 to 37 ns | 159 to 162 ns |
| 32 random shards, buckets by bit length (chosen) | 25 to 40 ns | 16 ns |

Both are far above the need: the Prometheus histogram saturates at 6 million calls per second. The deciding reason
was that the same fixed array of counts travels in probe replies, so the dashboard gets cluster-wide latency from the
operator API alone. All other metrics are read from existing state at scrape time. The effect on whole-system
throughput was not measured.

## Where the dashboard runs

Served by the metadata server, it would lose its history and its page in the restart that it is meant to show, and a
browser would need a client certificate. It runs in its own process, which holds the key and the samples.

A loopback port is open to all local users, and to web sites through DNS rebinding. A cookie would not do, because
browsers send it to every port of the host. The token is in the URL fragment and travels in a header. The content
security policy requires Trusted Types, so an assignment of a name as HTML throws.

Probes arrive every 200 ms, so dividing by the dashboard's own clock could add 20% of noise to a one-second rate.
Each probe reply carries the server's uptime, which is the divisor.

## Wrong guesses

- The readiness test expected two of three members to recover after both had lost their leader and one had restarted.
  A starting member waits for every peer, so the rolling restart requires all members to be running.
- The first screenshot showed a backlog of 0 B for three 1 MiB files that were still open, whose length had never been
  verified. The page now shows at least the sum of the listed sizes.
