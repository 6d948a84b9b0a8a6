# CN12, CN13, CN16: other people's caches, proxies and clients

**Found by** an independent test of `0a02a54c`.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| CN12 | A CDN before a relay kept an old view for a day | The relay's answers gave no lifetime | Views, the gateway's key and refused reads are `no-store`. A front's 60 s would have added to the time for which the relay itself holds an offer |
| CN13 | Behind a proxy that tunnels only to HTTPS, `tally audit` reached no witness, and did not say why | Every call asked for a tunnel, and the error was dropped | Plain HTTP is forwarded, with an absolute URL. If TLS to a witness fails and `HTTP_PROXY` applies, the auditor asks that way. The verdict quotes the error. `NO_PROXY` may name a port |
| CN16 | The gateway refused Binary HTTP of indeterminate length without its empty last sections, and `Message/OHTTP-req` | The library allows that only at a known length. The media type was compared byte for byte | The missing zeros are supplied, and count only if each ends an empty section. Case and parameters are ignored |

**Cost.** A relay's view has one more header, and a CDN cannot serve it. A proxy sees the auditor's nonce and the witness's answer, which is public and signed.

**Tests.** In `commands`, `caches::no_cache_may_keep_a_relays_view_` and `caches::the_audit_passes_behind_a_proxy_`. In `ohttp-codec`, `a_message_of_indeterminate_length_`.
