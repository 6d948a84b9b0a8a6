# The recovery secret

## The problem
A reinstall, or opting out and in, got `unissued` and then `no-token`, for 17 days on average and up to 31. The issuer signs one request for an account and a run, and the phone had forgotten that request.

## The options
Only the chosen one was built.

| Option | Verdict |
|---|---|
| Let the issuer sign a second request | An account would have two tokens. It cannot revoke a blind one |
| Runs of one day | The wait falls to 3 days, and the issuer costs [16 times as much](tokens-for-a-run-of-days.md) |
| Derive requests from the credential or a password | The operator knows or can guess those, and could then unblind every token |
| A random secret in the account's backup | It reaches a second device, and both would spend one token on one day |
| **A random secret that stays on the device** | Chosen. The issuer needs no change. A new handset still waits |

## One token, one upload a day
A first design had the app pass the secret in once, and had the phone wait out that day. It failed in four ways.

- An app that fetched before it restored had already made another request. So the vault is an argument of opening, and is asked before every fetch.
- An old installation can still be alive, in another folder. So the vault names its holder, and a phone checks that before it seals. Two that take turns each wait a day, and so stop each other.
- **To name the holder was not enough**, though we built that first. The next holder guessed the last day from its clock and its view. One that slept over midnight with yesterday's view, or had a slow clock and a stale view, guessed a day too early and spent the token again.
  So the holder writes the day into the vault before it seals, which costs one small write a day. The guess stays, since a vault cannot compare and swap: it covers two folders that read the vault at the same moment.
- **A copy of the folder had the tokens, in 0.1 too**, and could spend them on another device. A copy now drops its secret and its tokens, and gets them back only from the same device's vault. Without a vault it waits, but its uploads would have been empty for 28 days.

A test has installations appear, be copied, opt out and take turns at random on two devices, and finds no token in two uploads of a day. It cannot cover a vault that an app syncs against the manual, or a snapshot of the whole disk (K4c).

P2 is as before: a new installation answers no job that had begun unless its noise covers the worst case, and an opt-out's 28 empty days remain.

## The derivation
The library for blind signatures takes its salt and its blinding factor from a generator, so we give it a stream of HMAC. An update of that library could read the stream differently, and would cost reinstalled phones their tokens.
So a test pins one request, which we computed in Python from [the protocol](../docs/protocol.md#8-tokens).

One test had to change. It demanded random bytes that change the blinding factor and not the nonce, and with one secret there are none. That the factor does not follow from the token now rests on HMAC, and on the pinned request.

## What it costs
A spent token's nonce used to leave the phone with its run. Now whoever takes the secret can work out every past token. That tells him nothing without the issuer's records or a broken enclave.

A token is still a pseudonym for 16 days inside the enclave. We count that as no fault: an honest enclave keeps nothing that links two days, and `--days-per-token` sets the trade.

## The vaults that ship
At first the app had to write its own, so by default a reinstall still lost its token.

| Place | Verdict |
|---|---|
| A desktop's keyring | It needs a library, and a session that a background job lacks. Some are synced |
| **A stamped folder in the user's home** | Chosen, as the default. Its name follows from the path of Tally's folder, so two apps never share one |
| Android's Keystore, or the app's files | An uninstall deletes both |
| Android's Auto Backup | It goes to the cloud, and to other phones |
| A secret derived from `ANDROID_ID` | Many apps send that to their own servers |
| **Block Store, encrypted under `ANDROID_ID`** | Chosen. It needs Google Play services with backup on, and we know no other private place that outlasts an uninstall |
| **iOS's keychain, for this device only** | Chosen. Apple does not promise that it outlasts an uninstall |

We had neither Google's library nor Apple's. The stand-ins for Block Store are written from our memory of its interface, so they test our logic and not that memory.

## A computer's vault

- By default, a folder in `~/.tally-vaults`, named by the path of Tally's own. A folder that is moved keeps its vault, and a copy of a vault is empty. If the home cannot be written, it is in `.tally-vaults` in the highest folder above Tally's that this user owns and no other can write, on the same disk. If the folder around Tally's is not such a one, there is none, and a reinstall waits for its next token.
