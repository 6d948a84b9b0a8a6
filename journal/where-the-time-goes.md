# Where the time goes at 30,000 check-ins a second

## The question
The target is a peak of 30,000 check-ins a second with 200 jobs, in three regions 70 ms apart. Nodes have never been run on separate machines. One machine of 32 cores cannot answer this:
at about 500 µs a check-in, the servers alone need 15 cores at full use, and the phones as many again. So: at that rate, on separate machines, which phase takes how long, how far is each from what the
hardware needs, and what breaks first above it?
