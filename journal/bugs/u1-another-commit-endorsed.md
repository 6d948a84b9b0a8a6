# U1: an endorser built and signed another commit than the one that it reviewed

Found by the independent review of `998b8ca`.

**How it showed.** The owner of the repository named its default branch after the reviewed commit's whole hash, or a tag after the first digits, and pointed that at
a commit of his own. `tally endorse build` built his, printed the reviewed hash, and logged an endorsement.

**Cause.** The command cloned the repository with all its names, and git lets a name stand before a hash. A clone of a local folder also links the objects without
hashing them, so a file could be swapped under the true commit.

**Fix.** `--commit` takes only all 40 digits. The command makes an empty repository, fetches that one commit with no branch or tag, has git hash and check every
object, and requires that `HEAD` is that hash. The commit's `.gitattributes` cannot change a file as it is checked out.

**Test.** `rebuilds::an_endorser_builds_the_commit_that_it_reviewed_whatever_the_repository_calls_by_that_name`, in `attacks`. The planted bug is `endorser-clones-names`.

**Cost.** An endorser cannot abbreviate. The source must let a commit be fetched by its hash, which every server of git's protocol version 2 does.

## The attempt to break it
The command's sequence of git calls was run by hand against a folder, a `file://` address and a bundle, each with a branch, a tag, a bare ref and a replacement
named after the hash, and with a `.gitattributes` that changes line ends and expands `$Id$`. Each gave the reviewed bytes. A tag object's hash and an `ext::` source
were refused. Nothing broke.
