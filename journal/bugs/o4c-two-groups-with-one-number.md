# O4c: two copies of `admin/` could make two groups with one number

**How it showed.** It was found by reading, as a sibling of [O4b](o4b-two-drains-from-two-folders.md). Two `tally group add` or `tally upgrade` at once, from two copies of `admin/`, each made
folders for the same new number. The ledger dialled only the first group, but the second could close that number's slots, whose keys it did not hold.

**Cause.** A command chose the next unused number, made the folders, and told the ledger last. The ledger kept the first addresses for a number, and refused nobody.

**Fix.** A command first claims the number in the ledger's directory, with a random mark. The first claim holds, and a command that finds another's mark tries the next number.

**Test.** `mishaps::groups_that_are_added_from_two_copies_of_the_folder_get_different_numbers`, in `commands`. The planted bug is `group-number-claimed-twice`.

**Cost.** The directory has a new member, and each new group takes one more write. A command that is killed between its claim and its folders leaves a number unused.
Each copy of `admin/` still lists only the groups that were added from it.

## The attempt to break it

By reading, and by running its test again. After the ledger has lost its directory, the log still shows every number that has given a key, and fronts give back the claims. A number could be given twice only if its first group
has given no key, was made from another copy of `admin/`, and no front has given the claim back. Two groups that are added at once from two copies get the same ports, so only one of them can start.

The loss of every claim was later run, and is fixed as [O4d](o4d-a-lost-directory-forgot-a-groups-number.md).
