# For the script of an open issue that needs a likely race. One run that misses the race must not count as a fix.

# repeat_until_failure SCRIPT runs that script of this directory up to six times, and exits with the status of its last run.
repeat_until_failure() {
  for _ in {1..6}; do
    "$(dirname "${BASH_SOURCE[0]}")/$1" || exit
  done
  exit 0
}
