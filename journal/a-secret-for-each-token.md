# A secret for each token, and a vault for several folders

## The problem
One [recovery secret](the-recovery-secret.md) gave all of a device's requests, and its vault named one holder. So two accounts sent the same request (PH8) and spent the same token (AP3), and two folders took the vault from each other daily (AP2).

## The options
Only the last was built.

| Option | Verdict |
|---|---|
| The app names the account, and that goes into the derivation | It holds against a lying issuer, but does nothing for an app that is not changed |
| Derive from the credential too | The SDK's core never sees it, and real credentials are renewed |
| The issuer names the account | It can give two accounts one name |
| A new secret at each opt-in, and the old one after a 409 | Two folders that already share a secret would go on sharing it |
| **A new secret for each run, and the device's others after a 409** | Chosen. The issuer is unchanged, secrets expire, and folders that share one part at their next run |

It costs a second request after a reinstall, and a vault of up to 2 KiB in place of 80 bytes. An issuer that answers 409 falsely, or to an account that has its token on another device, still learns the device's other requests for that run. Only the first option would stop that.

## Two things that the holder's name did
It kept a token to one upload a day, and it told an installation that another had been in its place. Those are separate claims now: one on each secret, and one on each hash of a folder's path.
Our first plan had one claim for the whole device when there are no tokens. That would have given two folders AP2 again.

We also meant any takeover to use up the day. That would have stopped a restored phone without tokens for no gain, so it does so only if the phone holds tokens.

A vault cannot compare and swap. Two folders of one account that claim a day in the same instant can both seal.
