# Certificates, sign-in and results in Prometheus

A company that tries Tally already has a certificate authority, a sign-in and a Prometheus. We had our own of the first two, and results
came only as files. The options below were weighed on paper, except where it says otherwise.

## Certificates
Certificates were hex inside each role's TOML. Now every one, the deployment's own included, is a pair of PEM files, so there is one mechanism.

- **Reloading.** SIGHUP needs a hook in whatever renews. inotify is easily fooled by the symbolic links that certbot and Kubernetes swap. Reading
  the chain once a second, on a thread of its own, needs neither. The two files never change at the same instant, so a pair that does not match is not an
  error: the old certificate stays, and `tally status` says why.
- **Two authorities at once.** A public certificate is for a public name, but relays and the `tally` command dial the topology's addresses. Replacing
  the certificate would have broken them, so the server chooses by the name that was dialled.

## Sign-in
| Option | Verdict |
|---|---|
| A proxy such as oauth2-proxy, and a trusted header | No code, but one more server, and anyone who reaches a front's port can claim to be anyone |
| Sessions on the fronts, with cookies | Fronts would have to share state or a key, and the console would need a defence against cross-site requests |
| The provider's token as the bearer token | Chosen. Fronts stay stateless, and the console already sends a bearer token |

The cost is that a token cannot be revoked before it expires.

The front checks tokens with `jsonwebtoken`, which can use the AWS-LC that we already link. The browser runs the flow with `oauth4webapi`.
It could have redeemed its code at the provider directly, but then the console's content security policy would have to name other hosts, and
providers that demand a client secret would not work. So the front redeems the code. It builds that request itself from three fields, because a plain
proxy that added the secret would let a stranger ask for any grant. Strangers could keep people out that way, so the browser [now redeems its own code](bugs/x15c-many-strangers-filled-the-queue-for-sign-in.md).

An owner's name goes into a public log for good. So `name_claim` has no default, and the manual says why.

## Results
Results could have gone on each front's `/metrics`. But that page is read with the monitor's token, and it is meant to hold nothing that depends on
phones' counts, so that it can be shown to any operator. They are at `/api/metrics`, behind a reader's token, and are made from the same report as the API's JSON.

Samples carry the time of the scrape and not of the release. A release comes an hour or more after its window, and Prometheus refuses samples
that old unless it is told otherwise. `tally_result_end_seconds` has the true time.

The rule for spikes compares the low end of the new interval with the high ends of the old ones, so noise alone does not fire it. That rule can never
fire for the case that matters most, a new scam domain: a cohort that was withheld has no past. A second rule uses the threshold as its past.
