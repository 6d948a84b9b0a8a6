# FD8, FD9, FD14: three departures from HTTP

An independent test of `7b0cf15e` found them, with ordinary clients.

| | How it showed | Cause | Fix |
|---|---|---|---|
| FD8 | Over HTTP/2, a client that sent `Expect: 100-continue` was never asked for its body | Only HTTP/1.1 looked at the header | Both do |
| FD9 | An idle HTTP/2 connection was cut 15 s after a ping, with no GOAWAY | Any read was taken for the start of a request, and the sweep closes without a word | A read does not end its idleness. It is sent a GOAWAY after 50 s, and still cut at 60 |
| FD14 | With `Connection: close`, the end of a long answer was lost if the client sent anything meanwhile | The socket was closed on unread bytes, which resets it | After a last answer of over 1 KiB, the server reads on for up to 5 s. Receipts keep their quick close |

**Cost.** One timer for each HTTP/2 connection, and one look at the headers for each of its requests that waits.

**Not done.** HTTP/2 still takes only 16 KiB of headers (FD15). Headers that are half decoded are charged to nobody, so a higher limit needs that first. The small departures of FD16 remain.

**Tests.** `http2_frames::` and `a_long_last_answer_arrives_whole_though_the_client_sends_more_meanwhile` in `serving`.
