# UP1, UP2: tokens could not be rotated after a split, and commands overwrote the operator's lists

**Found by** an independent test of `7b0cf15e`.

## UP1
**How it showed.** After `tally group split 2`, `role-tokens switch` said that the topology lacked group 10000, and advised a rebuild that was refused too.

**Cause.** It looked for each *shard* among the topology's groups. The survey had its own copy of that check, which first found the shard's home.

**Fix.** Both use one function. A command that is given a further shard's number now names its group, and `tally status` no longer advises rebuilding a shard.

## UP2
**How it showed.** `role-tokens retire`, `machine replace --address` and `machine add-issuer` emptied `public/relays.txt`, so the next app dialled the fronts directly.

**Cause.** Each wrote all of `public/`'s addresses anew from the topology, which knows neither other parties' relays nor public names.

**Fix.** Only `init` writes a whole list. A move replaces that machine's address wherever it is listed, and keeps every other byte. A new issuer is appended. A rotation writes only `witnesses.toml`, which nobody is told to edit.
We also read what commands do to certificates, `ca.pem`, the probes' files and machines' settings. Each keeps what the manual has the operator add.

**Cost.** A list that the operator has damaged is no longer mended by chance.

**Tests.** `public_lists` in `ops/deployment`, and `revoking::tokens_are_rotated_after_a_split_…`. They failed without the fixes, but for the one of a move that is cut short, which guards what the old way got right.
