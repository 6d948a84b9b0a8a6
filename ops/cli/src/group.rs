//! `tally group`.

use std::{collections::BTreeMap, mem::discriminant};

use anyhow::{Result, ensure};
use deployment::{Core, Group, Phase, Role, Survey};
use protocol::{Day, GroupId, Slot, Weight};

use crate::{
    output::{self, date, say, table},
    target::Folder,
};

/// When a change of the groups takes effect.
#[derive(clap::Args)]
pub struct When {
    /// With tokens: have groups that this drains leave today and tomorrow too, so that their phones wait. Nothing else can be hurried
    // Off by default, since the phones whose tokens pick such a group upload nothing on those days, and releases are
    // marked as missing hours. Give it in an emergency, when a group is dead or distrusted. The group then leaves at
    // once, and not at the start of the day after tomorrow; no other gain was measured. See
    // journal/bugs/k11-a-token-counted-in-two-groups.md.
    #[arg(long)]
    now: bool,
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the groups, and say when a drained one can be stopped
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        folder: Folder,
    },
    /// Add a group of the build that is serving, and wait until it is ready
    Add {
        /// Its 3 or 5 machines' addresses, each after `REGION/` if the topology has regions [default: beside the newest serving group, on other ports]
        #[arg(long, value_name = "ADDRESS,...", value_delimiter = ',')]
        at: Vec<String>,
        /// Groups take uploads in proportion to their weights, from 1 to 255
        #[arg(long, default_value_t)]
        weight: Weight,
        #[arg(long, hide = true)]
        core: Option<Core>,
        #[command(flatten)]
        when: When,
        #[command(flatten)]
        folder: Folder,
    },
    /// Change groups' shares of the uploads: at once or, with tokens, from the day after tomorrow
    Weigh {
        /// Groups take uploads in proportion to their weights, from 1 to 255
        #[arg(required = true, value_name = "GROUP=WEIGHT", value_parser = group_and_weight)]
        weights: Vec<(GroupId, Weight)>,
        #[command(flatten)]
        when: When,
        #[command(flatten)]
        folder: Folder,
    },
    /// Give every group more shards, which its nodes count side by side: at once or, with tokens, from the day after tomorrow
    Split {
        /// How many each is to have. Give one for each 70 million phones of a group
        shards: u32,
        #[command(flatten)]
        folder: Folder,
    },
    /// Log an hour that no node can count as lost, for good, so that later hours are released
    GiveUp {
        /// The shard that `tally status` names. A group's first has the group's number
        group: u32,
        /// The slot that `tally status` names
        slot: u32,
        #[command(flatten)]
        folder: Folder,
    },
    /// Stop offering a group to phones, for good. It must keep running until its releases are out
    Drain {
        /// Its number
        group: u32,
        /// Return only when it can be stopped
        #[arg(long)]
        wait: bool,
        #[command(flatten)]
        when: When,
        #[command(flatten)]
        folder: Folder,
    },
    /// Make empty machines for a group that the log has and no folder does, as after a restore. Its unreleased counts are lost
    Rebuild {
        /// Its number
        group: u32,
        /// Its machines' regions, in the order of their names, if the topology has regions
        #[arg(long, value_name = "REGION,...", value_delimiter = ',')]
        regions: Vec<String>,
        #[command(flatten)]
        folder: Folder,
    },
    /// Stop a drained group that nothing needs any more, and take it out of the topology
    Remove {
        /// Its number
        group: u32,
        #[command(flatten)]
        folder: Folder,
    },
}

pub async fn run(command: Command) -> Result<()> {
    use Command::{Add, Drain, GiveUp, List, Rebuild, Remove, Split, Weigh};
    let (List { folder, .. }
    | Add { folder, .. }
    | Weigh { folder, .. }
    | Split { folder, .. }
    | GiveUp { folder, .. }
    | Drain { folder, .. }
    | Rebuild { folder, .. }
    | Remove { folder, .. }) = &command;
    let (survey, doubt) = &mut match command {
        List { .. } => Survey::unconfirmed(&folder.open()?).await?,
        _ => (Survey::of(&folder.open()?).await?, None),
    };
    if let Some(why) = doubt {
        eprintln!("warning: this may lack the latest changes, since {why}");
    }
    if let Drain { group, .. } | Remove { group, .. } = command
        && survey.is_removed(GroupId(group))?
    {
        say!("Group {group} has been removed already, and the ledger knows it.");
        return Ok(());
    }
    match &command {
        List { json, .. } => list(survey, *json).await,
        Add { at, weight, when, .. } => {
            let groups = [survey.add_group(at, *weight).await?];
            see_started(survey, &groups, folder).await?;
            when.apply(survey, &[]).await?;
            tell_added(survey, &groups).await?;
            survey.finish_adding(groups[0].id)
        }
        Weigh { weights, when, .. } => {
            let by_group = BTreeMap::from_iter(weights.iter().copied());
            ensure!(by_group.len() == weights.len(), "a group is named twice; give each one weight");
            let groups = survey.weigh(&by_group).await?;
            when.apply(survey, &[]).await?;
            for group in groups {
                let now = || format!("weighs {}", group.weight);
                say!("Group {} {}.", group.id, coming_weight(survey, &group).unwrap_or_else(now));
            }
            Ok(())
        }
        &Split { shards, .. } => {
            match survey.split(shards).await? {
                Some(day) => say!("Each group will have {shards} shard(s) from {}.", midnight(day)),
                None => say!("Each group has {shards} shard(s)."),
            }
            Ok(())
        }
        &GiveUp { group, slot, .. } => {
            survey.give_up(GroupId(group), Slot(slot)).await?;
            say!(
                "The hour from {} UTC is logged as lost, and so is every release that covers it.",
                date(Slot(slot).time())
            );
            Ok(())
        }
        &Drain { group, wait, ref when, .. } => {
            let groups = [survey.group(GroupId(group))?];
            if when.now {
                survey.require_another_running(&groups, true).await?;
            }
            survey.drain(&groups).await?;
            when.apply(survey, &groups).await?;
            let mut told = None;
            loop {
                let phase = survey.phase(GroupId(group)).await?;
                // Hourly releases would otherwise bring a line each.
                if told.replace(discriminant(&phase)) != Some(discriminant(&phase)) {
                    tell_phase(survey, GroupId(group), &phase, folder);
                    tell_vacancy(survey);
                }
                if !wait || phase == Phase::Finished {
                    return Ok(());
                }
                survey.wait_for_next_phase(GroupId(group), &phase).await?;
            }
        }
        &Rebuild { group, ref regions, .. } => {
            let names = Vec::from_iter(
                survey.rebuild_group(GroupId(group), regions).await?.machines.into_iter().map(|it| it.name),
            );
            say!("Group {group} has these folders in machines/: {}.", names.join(", "));
            say!(
                "Start them as those of a new group. If their disks are empty, they log what they had counted as lost."
            );
            Ok(())
        }
        &Remove { group, .. } => remove(survey, GroupId(group), folder).await,
    }
}

impl When {
    /// With `--now`, takes the groups that the command has `drained` off offer, and says what must still wait.
    pub async fn apply(&self, survey: &mut Survey, drained: &[Group]) -> Result<()> {
        if self.now && survey.needs_tokens() {
            survey.hurry(drained).await?;
            say!(
                "Even with --now, no share moves before the day after tomorrow, since a token could count twice."
            );
        }
        Ok(())
    }
}

/// Says what new groups need from the operator, and waits until they have given keys.
async fn see_started(survey: &mut Survey, groups: &[Group], folder: &Folder) -> Result<()> {
    tell_folders(groups, folder);
    survey.wait_until_ready(groups).await
}

/// Says how to start new groups.
pub fn tell_folders(groups: &[Group], folder: &Folder) {
    for group in groups {
        say!("Group {} runs from these folders:", group.id);
        for machine in &group.machines {
            let path = folder.dir.join("machines").join(&machine.name);
            for node in machine.nodes().iter().filter(|node| node.role == Role::Aggregator) {
                let last_port = usize::from(node.port) + node.role.services().len() - 1;
                say!("  {}  at {}, ports {} to {last_port}", path.display(), node.host, node.port);
            }
        }
    }
    say!(
        "A `tally up` of the whole deployment starts them by itself. Otherwise copy each to its machine, and"
    );
    say!("there run: tally up --dir FOLDER");
    say!("Waiting for them to give keys... To call this off, drain them.");
}

/// Says from when phones are offered each of these new groups.
pub async fn tell_added(survey: &mut Survey, groups: &[Group]) -> Result<()> {
    for &Group { id, .. } in groups {
        match survey.phase(id).await? {
            Phase::Ready { from } => say!("Group {id} is ready, and will serve from {}.", midnight(from)),
            _ => say!("Group {id} is serving."),
        }
    }
    Ok(())
}

/// Says when each of these drained groups can be stopped.
pub async fn tell_drained(survey: &mut Survey, groups: &[Group], folder: &Folder) -> Result<()> {
    for &Group { id, .. } in groups {
        let phase = survey.phase(id).await?;
        tell_phase(survey, id, &phase, folder);
    }
    tell_vacancy(survey);
    Ok(())
}

fn tell_phase(survey: &Survey, id: GroupId, phase: &Phase, folder: &Folder) {
    let until = survey.drained_from(id).map(|day| format!("offered until {}", midnight(day)));
    let (state, (_, advice)) = (until.unwrap_or_else(|| "no longer offered".to_owned()), describe(phase));
    match phase {
        Phase::Silent { .. } => say!("Group {id} is {state}, but {advice}."),
        _ => say!("Group {id} is {state}, and {advice}: tally group remove{} {id}", folder.option()),
    }
}

fn tell_vacancy(survey: &Survey) {
    if let Some(day) = survey.vacant_until() {
        say!("Until {}, phones whose group has left keep their warnings and send nothing.", midnight(day));
    }
}

async fn list(survey: &mut Survey, json: bool) -> Result<()> {
    let (mut rows, mut documents) = (Vec::new(), Vec::new());
    for group @ Group { id, build, .. } in &survey.groups()? {
        let ((state, note), replicas) = (describe(&survey.phase(*id).await?), group.machines.len());
        let weight = survey.offered_weight(*id);
        let note = coming_weight(survey, group).filter(|_| state == "serving").unwrap_or(note);
        documents.push(serde_json::json!({
            "id": id, "state": state, "replicas": replicas, "build": build, "weight": weight, "note": note,
        }));
        let build = build.map(|build| build.short()).unwrap_or_default();
        let weight = weight.map(|weight| weight.to_string()).unwrap_or_default();
        rows.push(vec![id.to_string(), state.to_owned(), replicas.to_string(), build, weight, note]);
    }
    if json {
        return output::json(&documents);
    }
    say!("{}", table(["GROUP", "STATE", "REPLICAS", "BUILD", "WEIGHT", "NOTE"], rows));
    if let Err(lack) = survey.require_every_group() {
        say!("\nThis list is not whole: {lack}.");
    }
    Ok(())
}

async fn remove(survey: &mut Survey, group: GroupId, folder: &Folder) -> Result<()> {
    let machines = survey.remove_group(group).await?;
    say!("Group {group} is removed. `tally up` stops an aggregator that its machine.toml no longer names.");
    say!("Copy these files to machines that run elsewhere, and then delete the data beside them:");
    for machine in machines {
        let path = folder.dir.join("machines").join(machine.name);
        say!("  {}  data/{}", path.join("machine.toml").display(), Role::Aggregator);
    }
    Ok(())
}

fn coming_weight(survey: &Survey, group: &Group) -> Option<String> {
    let day = survey.weighed_from(group)?;
    Some(format!("will weigh {} from {}", group.weight, midnight(day)))
}

pub fn midnight(day: Day) -> String {
    format!("{} UTC", date(day.slots().start.time()))
}

fn group_and_weight(text: &str) -> Result<(GroupId, Weight), &'static str> {
    let parts = text.split_once('=').and_then(|(group, weight)| Some((group.parse().ok()?, weight)));
    let (group, weight) = parts.ok_or("give a group's number and its weight, as in 0=50")?;
    Ok((GroupId(group), weight.parse()?))
}

/// Its name, and what it means for the operator.
fn describe(phase: &Phase) -> (&'static str, String) {
    match *phase {
        Phase::Joining => ("joining", "has given no usable key; see `tally status`".to_owned()),
        Phase::Ready { from } => ("ready", format!("will serve from {}", midnight(from))),
        Phase::Serving => ("serving", String::new()),
        Phase::Draining { releases, until } => {
            let (when, why) = (
                date(until),
                match releases {
                    0 => "has slots to close, or verdicts to give to phones that had no receipt".to_owned(),
                    _ => format!("is needed by {releases} release(s)"),
                },
            );
            ("draining", format!("{why}; it can be stopped soon after {when} UTC"))
        }
        Phase::Unwitnessed => (
            "draining",
            "must keep running until its drain is witnessed; see `tally status`, and give `tally group drain` again"
                .to_owned(),
        ),
        Phase::Storing => (
            "draining",
            "stores other groups' uploads or counts; it can be stopped once their releases are out, and a week after the last hour that it stores".to_owned(),
        ),
        Phase::Silent { ref machines } => ("draining", deployment::may_keep_counts(machines)),
        Phase::Finished => ("finished", "can be stopped now".to_owned()),
    }
}
