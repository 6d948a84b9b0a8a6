# A token for a new handset

## The problem
A user who changed handsets made no upload for up to 31 days, since the old one had fetched the account's tokens. In a model with guessed rates, that cost jobs by `event_date` 1.05% of all events, which was the largest loss on phones.
We had argued that [no fix exists](bugs/kd11-what-a-phone-cannot-keep.md#why-four-of-them-have-no-fix), because the issuer cannot tell a new handset from a second one. The account service can.

## The options
The first ran against the unchanged issuer, and the last was built.

| Option | Verdict |
|---|---|
| The service puts a handset's number into the account's name | It works with no new code, but rests on three conditions that nothing checks. The first handset's name must stay as it was, the old credential must be refused, and the number must rise only once in 34 days. Otherwise an account has any number of tokens |
| The service gives the number apart, and the register notes the first asker's | It doubles the register, whose copies have room for 130 million accounts |
| Two lines for each account, chosen by the number's parity | Never more than two tokens. But an old handset that is still let in keeps its own for good |
| A spare line that is used whenever the first is taken | A reinstall would get a second token, and not its first again |
| **The service gives the time of the replacement. Runs that were open then use a spare line** | Chosen. The issuer needs no new state, and itself keeps all three conditions |

The account's own line keeps its name, so an upgrade gives nobody a token. There is one spare line in a run, so there is never a third token. Later runs use the own line, so two handsets again share one.
Each line has its own salt. With one for both, an account would know it before its second request, and could search for two requests with one check.

## What it costs
An account can upload twice a day until those runs end, so it is the operator's choice. A second replacement within that time waits, as every one did. Phones do not change, so those of earlier releases gain too.

## A synced vault
An app's own `Vault` that is synced can put one token on two devices, and [neither can tell](bugs/kd11-what-a-phone-cannot-keep.md#why-four-of-them-have-no-fix). We looked for a fix again and found none, but there is a bound, which `a_synced_vault_` in `phone` tests over 64 days.
If each device sees the other's last write, no token is spent twice. If the vault is copied once, it happens only until the copied secrets' runs end. A new handset now takes the spare line, and so never asks for a copied secret's token.
