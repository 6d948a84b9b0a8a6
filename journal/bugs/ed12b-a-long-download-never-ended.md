# ED12: a long download never ended

**Found by** chance, while [the rest of ED12](ed12-a-relay-on-a-slow-line.md) was tested. With one front, a list of 3 MB and a line of 100 kB/s, a relay had no view for two minutes. Half that list came.

**A wrong guess.** Checkpoints shared the download's connection, and waited behind up to 4 MB of it. That was true, and stopped views and receipts for the length of any download. So each download now has a connection of its own.
But the list still failed, after 35 s, again and again.

**The cause.** We watched the sockets. The front's kernel took the whole answer at once, so the front thought that it had been delivered. The answer to the relay's ping queued behind it, so the relay sent no more.
After 15 s of that silence the front closed the connection, with 2 MB still in the kernel. The connection ended before the relay had them all.

**The fix.** On the public ports, the kernel takes at most 128 KiB that it cannot send yet (`TCP_NOTSENT_LOWAT`). A server's writes then follow the line, and its timeouts already go by those. This holds for every caller of a front, a relay or the issuer.
A small window at the relay would have mended only that caller, and slowed downloads from afar.

**Cost.** A handshake for each download, and a waking for each 64 KiB of a long answer. That was not timed. By arithmetic, a caller over HTTP/2 that takes under about 10 kB/s can still be cut off.

**Tests**, in `slow_lines` of `commands`: `a_relay_gets_a_list_whose_download_…` and `a_download_on_a_slow_line_holds_up_no_checkpoint_…`.
