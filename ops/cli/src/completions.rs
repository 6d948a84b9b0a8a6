//! `tally completions`.

use anyhow::Result;
use clap::CommandFactory;
use clap_complete::Shell;

use crate::{Command, output::say};

#[derive(clap::Args)]
#[command(after_help = "Examples:
  source <(tally completions bash)
  tally completions zsh > ~/.zfunc/_tally
  tally completions fish > ~/.config/fish/completions/tally.fish")]
pub struct Args {
    /// Which shell
    shell: Shell,
}

pub fn run(args: &Args) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut Command::command(), "tally", &mut script);
    say!("{}", String::from_utf8(script)?.trim_end());
    Ok(())
}
