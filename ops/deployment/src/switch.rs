//! Moving the shards to another build. They keep their numbers, machines and stores: each node runs a second enclave.

use anyhow::{Result, ensure};
use configuration::{Configuration, Triple};
use protocol::{Day, Hash};

use crate::{Operator, Role, Survey, survey::follow_to_the_end};

impl Survey {
    /// Whether some shard that is not drained has yet to be [switched](Self::switch_shards) to `build`.
    pub fn has_shards_to_switch(&self, build: Hash) -> bool {
        let (document, day) = (&self.config.document, self.first_unsettled_day());
        let mut shards = document.shards().filter(|shard| !self.config.drained.contains(shard));
        shards.any(|it| {
            document.next_build.is_some() || document.build_for(&self.catalog, it, day) != Some(build)
        })
    }

    /// Has every node start the logged `build`, and waits for as long as it takes for a majority of each triple to do so.
    /// Then it has that build draw the shards' keys: at once, or [from a later day](Self::switched_from).
    pub async fn switch_shards(&mut self, build: Hash) -> Result<()> {
        self.configure(|_, config| {
            ensure!(!config.retired.contains(&build), "build {} is retired for good", build.short());
            config.document.next_build = Some(build);
            Ok(())
        })
        .await?;
        while !self.runs_on_every_triple(build).await? {
            self.look_again().await?;
            require_wanted(&self.config, build)?;
        }
        self.configure(|_, config| {
            require_wanted(config, build)?;
            config.document.build = Some(build);
            config.document.next_build.take_if(|next| *next == build);
            Ok(())
        })
        .await?;
        // A day may have been offered meanwhile.
        follow_to_the_end(&self.ledger, &mut self.catalog).await?;
        self.wait_until(|survey| survey.needs_tokens() || !survey.offers_a_shard_the_wrong_build()).await
    }

    /// The day for which `build` waits, if tokens have been offered a shard under another build until then.
    pub fn switched_from(&self, build: Hash) -> Option<Day> {
        let has_other = |day: &Day| {
            let mut keys = self.catalog.first_token_offer(*day).into_iter().flat_map(|offer| offer.keys());
            keys.any(|key| key.build() != build)
        };
        self.settled_days().map(|(day, _)| day).filter(has_other).last().map(|day| Day(day.0 + 1))
    }

    /// If no shard is in use, has the next one run `build`, whatever an upgrade that was called off has left in the configuration.
    pub(crate) async fn have_first_shard_run(&mut self, build: Hash) -> Result<()> {
        self.amend(|Configuration { document, drained, .. }| {
            if document.shards().all(|shard| drained.contains(&shard)) {
                (document.build, document.next_build) = (Some(build), None);
            }
        })
        .await
    }

    fn first_unsettled_day(&self) -> Day {
        self.settled_days().last().map_or(self.today(), |(day, _)| Day(day.0 + 1))
    }

    fn offers_a_shard_the_wrong_build(&self) -> bool {
        let (document, mut keys) = (&self.config.document, self.offer().into_iter().flat_map(|it| it.keys()));
        keys.any(|key| Some(key.build()) != document.build)
    }

    async fn runs_on_every_triple(&self, build: Hash) -> Result<bool> {
        let nodes = Vec::from_iter(
            self.deployment.topology()?.nodes().into_iter().filter(|it| it.role == Role::Aggregator),
        );
        let statuses = Operator::new(&self.deployment)?.statuses(&nodes).await;
        let running = nodes
            .iter()
            .zip(statuses)
            .filter(|(_, it)| it.as_ref().is_ok_and(|it| it.builds.contains(&build)));
        let running = Vec::from_iter(running.map(|(node, _)| &node.machine));
        let has_majority = |triple: &Triple| {
            2 * triple.nodes.values().filter(|node| running.contains(&&node.machine)).count()
                > triple.nodes.len()
        };
        Ok(self
            .config
            .document
            .triples
            .iter()
            .all(|(id, it)| self.config.drained.contains(id) || has_majority(it)))
    }
}

fn require_wanted(config: &Configuration, build: Hash) -> Result<()> {
    ensure!(
        [config.document.next_build, config.document.build].contains(&Some(build))
            && !config.retired.contains(&build),
        "build {} was retired meanwhile, or another upgrade has begun, so this one is called off",
        build.short()
    );
    Ok(())
}
