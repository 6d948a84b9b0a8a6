# A hint in place of trials (PH8, PH30, PH52)

## The problem
After a 409, a phone sent a request from each other secret of its device, to find the one that the account had made. Unless the app named its accounts, [an honest issuer was so sent Alice's request with Bob's credential](bugs/ph30-a-409-links-two-accounts.md), and one that lied could list a device's accounts.
A request that was refused was also [sent again for the next account](bugs/ph51-what-format-4-left-open.md), named or not.

## The options
Only the last was built.

| Option | Verdict |
|---|---|
| Try no other secret unless the account is named | It ends every link, but an app that follows the manual of `0a02a54c` would wait up to 31 days after each reinstall |
| Take the credential for the name | A reinstalled app signs in again, and so has another credential |
| The issuer gives each account a label, and the phone keeps it with the secret | One that gives everybody the same label has the whole list again |
| The 409 holds the signature of the earlier request, so that nothing more is sent | The register would take 256 bytes more for each account, on the issuer and on every witness, where it takes 16 |
| **The 409 names the earlier request by a hash, and the phone looks for it among its secrets** | Chosen. The register's lines keep their size |

## The design
The register held 44 bits of a hash of the request, under a key that no phone may have. It now holds a hash under a salt of that account and run, which the 409 reveals with 40 of those bits.
An account that finds another request with the same 44 bits gets a second token. With one round of SHA-256 that would take a graphics card under an hour, by our reckoning, so the hash is 256 rounds of PBKDF2. We first thought of revealing only 16 bits, but then one honest 409 in 65,536 would still link two accounts.

A refused request is never sent again, and its secret leaves the vault, or a second device's eight tries a day would push out the secrets that matter. A request that got no answer is kept, unless another account has been named since.

Two mistakes were caught by the test of timing, which counts allocations. To tell whose request was pending we first blinded it again, and we first parsed every signature as JSON. Both allocate by chance. Neither followed from a count.

## What it costs
- The issuer computes 512 more blocks of SHA-256 for each request.
- A line that an earlier issuer wrote gives a hint that names nothing. Its request is still signed again, but a reinstalled app with this SDK cannot find it, and waits for its next token. That ends within two runs of the issuer's upgrade.
- An issuer that is rolled back refuses the repeat of a request that this one signed.

## What is left, and why
An issuer that lies can put Alice's hint in Bob's 409, and is sent her request if they share a device. That is one guess for each 409. It can also withhold her answer until he signs in to the same folder.
A phone that is not told the account sees just the same when Alice herself has reinstalled the app, or is still signed in, and must then send that request. So only `nameAccount` can close this, and it does. `known_issue_ph8_` shows the guess.

**Tests.** `ph8_`, `ph30_` and `ph52_` in `phone`, and `ph30_` in `issuer`. The first and the last of the phone's were expected failures before.

## What an independent test of this found
**PH70.** An app that began to name its account could not recover an earlier token, since it held the hint only against named requests. It now tries the plain ones too (`ph70_` in `phone`). A guess can so be tested against a request that was made without a name, until its run ends.
The wait for a token that an earlier issuer signed follows an opt-out, a restore and a lost state too, and not only a reinstall. After those three, uploads are empty for 28 days anyway.
We first kept that wait, and [later ended it](bugs/ph70-a-token-of-the-earlier-issuer.md).

**PH71.** With no names, one lost answer is enough for an honest issuer to get Alice's request from Bob. To draw a new request for each try, and find the signed one by its hint, would end that. But in an outage of the issuer, three days of tries would push the signed secret out of the vault, and a shared run has no time for the second request. We did not build it. `known_issue_ph71_` shows it.

It has no whole fix while the account is unnamed. Alice's request got no answer, and the app fetches again. In one history it does so for Alice, and the issuer has signed her request. In the other, Bob has signed in. The phone sees no difference, since the app's `Https` adds the credential.
If the run has room for one request, or the issuer is of an earlier release, only the same bytes get Alice her token. Those are the bytes that Bob must not send.
