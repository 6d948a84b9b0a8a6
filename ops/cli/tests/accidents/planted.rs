//! `make planted-bugs` takes too long for every commit. This keeps what it needs from going stale.

use std::{fs, path::Path, process::Command};

use fleet::Workload;

#[test]
fn every_planted_bug_still_applies_and_names_what_catches_it() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").canonicalize().unwrap();
    let (folder, checks) =
        (root.join("planted-bugs"), fs::read_to_string(root.join("lab/checker/README.md")).unwrap());
    let listing = fs::read_to_string(root.join("planted-bugs/README.md")).unwrap();
    let assert_applies = |patch: &Path| {
        let mut git = Command::new("git");
        git.args(["apply", "--check"]).arg(patch).current_dir(&root);
        // Inside somebody else's repository, git would skip the patch without a word.
        let applies = git.env("GIT_CEILING_DIRECTORIES", root.parent().unwrap()).status().unwrap().success();
        assert!(applies, "move {} to where the code now is, and run `make planted-bugs`", patch.display());
    };
    let files = fs::read_dir(&folder).unwrap().map(|file| file.unwrap().path());
    let patches: Vec<_> = files.filter(|file| file.extension().is_some_and(|it| it == "patch")).collect();
    assert!(!patches.is_empty());
    for patch in patches {
        assert_applies(&patch);
        let name = patch.file_stem().unwrap().display();
        assert!(listing.contains(&format!("`{name}`")), "planted-bugs/README.md does not list {name}");
        let text = fs::read_to_string(&patch).unwrap();
        // Without context, a line that a patch only adds would go wherever its old line number now is.
        assert!(text.lines().any(|line| line.starts_with(' ')), "{name} has no lines of context");
        let header = |name| text.lines().find_map(|line| line.strip_prefix(name)?.split(' ').next());
        match (header("Workload: "), header("Caught by: "), header("Test: ")) {
            (Some(workload), Some(check), None) => {
                Workload::read(&folder.join("workloads").join(workload)).unwrap();
                assert!(checks.contains(&format!("`{check}`")), "there is no check named {check}");
            }
            (None, None, Some(_)) => {}
            (None, None, None) if header("Simulator: ").is_some() => {}
            _ => panic!("{} must name a workload and a check, or else a test or seeds", patch.display()),
        }
    }
}
