//! Which group drew a release's noise, by the rule in docs/auditing.md.

use std::collections::BTreeSet;

use aws_lc_rs::digest::{SHA256, digest};

use crate::{
    evidence::Evidence,
    history::{Job, Logged, Slots},
};

/// The groups that may have. That is one, unless their keys' builds differ or no phone has seen one of the keys.
pub fn candidates(evidence: &Evidence, job: &Job, slots: Slots) -> Vec<u32> {
    let overlaps = |other: &Slots| other.start < slots.end && slots.start < other.end;
    let (mut offered, mut used) = (BTreeSet::new(), BTreeSet::new());
    for entry in &evidence.entries {
        match &entry.logged {
            Logged::Offer { slots, keys, jobs, .. } if overlaps(slots) && jobs.contains(&job.id) => {
                offered.extend(keys);
            }
            Logged::Close { public, slots, closing }
                if overlaps(slots) && closing != "unused" && closing != "lost" =>
            {
                used.insert(public);
            }
            _ => {}
        }
    }
    let (mut groups, mut readers) = (Vec::new(), BTreeSet::new());
    for entry in evidence.entries.iter().filter(|entry| offered.contains(&entry.id)) {
        if let Logged::Key { public, group, .. } = &entry.logged
            && used.contains(public)
        {
            groups.push(*group);
            readers.insert(evidence.keys.values().find(|key| key.public == *public).map(|key| &key.readers));
        }
    }
    if readers.len() == 1 && !readers.contains(&None) {
        groups.sort_by_key(|group| rank(&job.id, slots, *group));
        groups.truncate(1);
    }
    groups
}

fn rank(job: &str, slots: Slots, group: u32) -> Vec<u8> {
    let mut bytes = hex::decode(job).unwrap_or_default();
    for mut number in [slots.start, slots.end, group] {
        while number >= 128 {
            bytes.push(number as u8 | 128);
            number >>= 7;
        }
        bytes.push(number as u8);
    }
    digest(&SHA256, &bytes).as_ref().to_vec()
}
