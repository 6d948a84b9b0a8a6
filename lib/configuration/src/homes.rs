//! A triple is **home** to one or more shards, which it counts side by side. A shard's number names its home: those of group 2 are
//! 2, 10002, 20002 and so on. So homes need no field, and an earlier release takes the further shards for ones without a triple.

use protocol::GroupId;

use crate::{Configuration, Document};

/// Twice what one triple needs for 400 million phones.
pub const MAX_SHARDS_PER_GROUP: u32 = 12;
const STRIDE: u32 = 10_000;

/// The shard of `group` at that `place`, from 0.
pub fn shard_at(group: GroupId, place: u32) -> GroupId {
    GroupId(group.0 + place * STRIDE)
}

/// The group whose shard has that number, unless a group has it itself.
pub fn group_of(shard: GroupId) -> GroupId {
    GroupId(shard.0 % STRIDE)
}

impl Document {
    /// The group whose triple is home to `shard`. It may have been removed.
    pub fn home_of(&self, shard: GroupId) -> GroupId {
        if self.triples.contains_key(&shard) { shard } else { group_of(shard) }
    }

    /// Which of its home's shards it is, from 0.
    pub fn place_at_home(&self, shard: GroupId) -> u32 {
        (shard.0 - self.home_of(shard).0) / STRIDE
    }

    /// How many shards a group has, unless it was drained before the others were split.
    pub fn shards_per_group(&self) -> u32 {
        self.groups.keys().map(|shard| self.place_at_home(*shard) + 1).max().unwrap_or(1)
    }

    /// Whether groups' numbers leave room for further shards'.
    pub fn can_be_split(&self) -> bool {
        self.triples.keys().all(|group| group.0 < STRIDE) && self.last_group < STRIDE
    }
}

impl Configuration {
    /// Gives each group that is not drained at least `count` shards, and has every shard follow its group in being weighed,
    /// drained, hurried and removed. So weights keep their proportions, and an edit need only name the group.
    pub fn align_shards(&mut self, count: u32) {
        let Self { document, drained, .. } = self;
        for group in document.triples.keys().filter(|it| it.0 < STRIDE && !drained.contains(it)) {
            for place in (1..count).filter(|_| document.groups.contains_key(group)).collect::<Vec<_>>() {
                document.groups.entry(shard_at(*group, place)).or_default();
            }
        }
        let homes = document.groups.keys().map(|shard| (*shard, document.home_of(*shard)));
        for (shard, home) in Vec::from_iter(homes.filter(|(shard, home)| shard != home)) {
            for set in [&mut *drained, &mut document.hurried, &mut document.removed] {
                if set.contains(&home) {
                    set.insert(shard);
                }
            }
            match document.groups.get(&home).cloned() {
                Some(group) => _ = document.groups.insert(shard, group),
                None => _ = document.groups.remove(&shard),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Group, Triple};

    fn add(configuration: &mut Configuration, group: u32, weight: &str) {
        let listed = Group { weight: weight.parse().unwrap(), ..Group::default() };
        configuration.document.groups.insert(GroupId(group), listed);
        configuration.document.triples.insert(GroupId(group), Triple::default());
    }

    fn offered(configuration: &Configuration) -> Vec<String> {
        configuration.undrained_groups().map(|(id, weight)| format!("{id}={weight}")).collect()
    }

    #[test]
    fn further_shards_follow_their_group_from_its_adding_to_its_removal() {
        let mut configuration = Configuration::default();
        add(&mut configuration, 0, "7");
        configuration.align_shards(2);
        add(&mut configuration, 1, "9");
        configuration.align_shards(configuration.document.shards_per_group());
        assert_eq!(offered(&configuration), ["0=7", "1=9", "10000=7", "10001=9"]);

        add(&mut configuration, 1, "3");
        configuration.drained.insert(GroupId(0));
        configuration.align_shards(3);
        assert_eq!(offered(&configuration), ["1=3", "10001=3", "20001=3"]);
        assert_eq!(configuration.document.groups.len(), 5);

        configuration.document.groups.remove(&GroupId(0));
        configuration.document.triples.remove(&GroupId(0));
        configuration.document.removed.insert(GroupId(0));
        configuration.align_shards(3);
        assert_eq!(configuration.document.removed, [0, 10_000].map(GroupId).into());
        assert_eq!(configuration.document.groups.len(), 3);
    }

    #[test]
    fn a_group_that_was_given_a_high_number_is_its_own_home() {
        let mut configuration = Configuration::default();
        add(&mut configuration, 2, "7");
        add(&mut configuration, 10_002, "9");
        let before = configuration.clone();
        configuration.align_shards(configuration.document.shards_per_group());
        assert_eq!((configuration.document.can_be_split(), configuration), (false, before));
    }
}
