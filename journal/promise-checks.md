# Checking the promises after 0.1

Release 0.1 was followed by verdicts on late retries, carried events, sampled jobs, probes, keepers and one logged configuration. A tester who wrote none of them added their
promises to [the list](../promises/README.md) as D42 to D57, and played it. [An earlier page](promise-checks-of-0.1.md) has the checks before 0.1.
