//! `tally migrate`.

use anyhow::{Result, ensure};
use deployment::{Phase, Survey, Task};

use crate::{group, output::say, target::Folder};

#[derive(clap::Args)]
pub struct Args {
    /// If nothing else is left, delete the settings of release 0.1 and of the removed groups
    #[arg(long)]
    finish: bool,
    #[command(flatten)]
    folder: Folder,
}

pub async fn run(Args { finish, folder }: Args) -> Result<()> {
    let mut survey = Survey::of(&folder.open()?).await?;
    let tasks = if finish { survey.finish_migration().await? } else { survey.migration_tasks().await? };
    let list = String::from_iter(tasks.iter().map(|task| format!("\n  - {}.", in_words(task, &folder))));
    if !finish {
        let last = format!("Finish: tally migrate{} --finish", folder.option());
        say!("Before a release without Raft is installed:{list}\n  - {last}");
        return Ok(());
    }
    ensure!(tasks.is_empty(), "nothing was changed, since this is left to do:{list}");
    say!("The migration is finished. A release without Raft can run this deployment.");
    say!(
        "On each machine that runs from a copy of its folder, run `tally machine update`. No restart is needed."
    );
    Ok(())
}

fn in_words(task: &Task, folder: &Folder) -> String {
    let dir = folder.option();
    match task {
        Task::RotateTokens => {
            "Links may do without TLS: give `tally role-tokens add`, `switch` and `retire`, and after each update and restart \
             every machine"
                .to_owned()
        }
        Task::EndPlainText(node) => format!(
            "{node} still takes tokens without TLS: after `tally role-tokens retire`, update and restart it. Another party does \
             that by `tally witness join`, with the new public/"
        ),
        Task::RemoveGroup(id, Phase::Joining | Phase::Ready { .. } | Phase::Serving) => {
            format!("Group {id} runs Raft: give `tally upgrade{dir}` this release's tally-aggregator, and it makes nodes")
        }
        Task::RemoveGroup(id, phase) => {
            format!("Group {id} runs Raft, and {}: `tally group remove{dir} {id}`", group::describe(*phase).1)
        }
        Task::Other(words) => words.clone(),
    }
}
