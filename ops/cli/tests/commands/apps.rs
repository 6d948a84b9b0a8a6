//! Building the SDK as apps ship it, and running programs in Kotlin and Python against it.

use std::{
    env::{self, join_paths},
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
    sync::LazyLock,
    time::SystemTime,
};

use crate::{
    outsiders::run,
    site::{Site, TALLY, repository},
};

/// Builds the SDK, and returns a folder that has the generated calls for the example schema and for an awkward one.
pub fn generated() -> &'static Path {
    static FOLDER: LazyLock<PathBuf> = LazyLock::new(|| Path::new(env!("CARGO_TARGET_TMPDIR")).join("sdk"));
    let folder = FOLDER.as_path();
    once_per_run("generated", || {
        run(&mut Command::new(repository("tools/build-sdk")));
        fs::create_dir_all(folder).unwrap();
        for (schema, module, package) in [
            ("examples/schema.toml", "events", "tally.events"),
            ("client/sdk/tests/awkward.toml", "awkward", "awkward"),
        ] {
            for (language, extension) in [("kotlin", "kt"), ("python", "py"), ("swift", "swift")] {
                let mut generate = Command::new(TALLY);
                generate
                    .args(["sdk", "generate", language, "--package", package, "--schema"])
                    .arg(repository(schema));
                fs::write(folder.join(format!("{module}.{extension}")), run(&mut generate)).unwrap();
            }
        }
    });
    folder
}

/// Tells this run of the tests from others.
pub fn run_id() -> &'static str {
    static ID: LazyLock<String> =
        LazyLock::new(|| env::var("NEXTEST_RUN_ID").unwrap_or_else(|_| format!("{:?}", SystemTime::now())));
    &ID
}

/// Does `work` unless another test of this run has. nextest gives each test a process, so they agree through a file.
fn once_per_run(name: &str, work: impl FnOnce()) {
    let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{name}.once"));
    let turn = File::options().create(true).append(true).open(&path).unwrap();
    turn.lock().unwrap();
    if fs::read_to_string(&path).unwrap() != run_id() {
        work();
        fs::write(&path, run_id()).unwrap();
    }
}

/// One of the repository's programs, with the site's public folder as its first argument.
pub fn python(site: &Site, program: &str) -> Command {
    let mut python = python_interpreter();
    python.current_dir(&site.folder).env("TMPDIR", site.folder.path()).env("HOME", site.folder.path());
    python.arg(repository(program)).arg("tally-local/public");
    python
}

pub fn python_interpreter() -> Command {
    let modules = [generated().into(), repository("target/sdk/python"), repository("examples/sdk")];
    let mut python = Command::new(repository("target/sdk-venv/bin/python"));
    python.env("PYTHONPATH", join_paths(modules).unwrap());
    python
}

/// The same for a Kotlin program, by the name of its class.
pub fn kotlin(site: &Site, class: &str) -> Command {
    let mut java = Command::new("java");
    // JNA must find the library in the JAR, and not one of Cargo's.
    java.env_remove("LD_LIBRARY_PATH").env("HOME", site.folder.path());
    java.current_dir(&site.folder).arg(format!("-Djava.io.tmpdir={}", site.folder.path().display()));
    java.arg("-cp")
        .arg(class_path(&repository("target/sdk/tally-sdk.jar")))
        .args([class, "tally-local/public"]);
    java
}

/// The Kotlin programs, the SDK in `jar`, and the libraries that it needs.
pub fn class_path(jar: &Path) -> String {
    let classes = generated().join("classes");
    once_per_run("classes", || {
        let tests = ["Crowd.kt", "Marked.kt", "TypedCalls.kt", "android", "../android"]
            .map(|it| repository("client/sdk/tests").join(it));
        let mut compile = kotlin_compiler(&classes);
        run(compile.arg(generated().join("awkward.kt")).arg(repository("examples/sdk/App.kt")).args(tests));
    });
    let libraries = run(&mut Command::new(repository("tools/kotlin/classpath")));
    format!("{}:{}:{}", classes.display(), jar.display(), libraries.trim())
}

/// Compiles the example schema's calls, and any files that are added as arguments. A warning is an error.
pub fn kotlin_compiler(output: &Path) -> Command {
    let mut compile = Command::new(repository("tools/kotlin/compile"));
    compile.env("CLASSPATH", repository("target/sdk/tally-sdk.jar"));
    compile.args(["-Werror", "-d"]).arg(output).arg(generated().join("events.kt"));
    compile
}
