//! What inquiries about one large slot cost: `cargo run --release -p enclave-host --example inquiries -- 18000000 [whole]`.
//!
//! The pages are files, each checked against its hash as a store does. `whole` holds the whole list in memory instead.

use std::{env, fs, time::Instant};

use bytes::Bytes;
use digests::{Digest, List};
use enclave_host::{Lists, Pages, Setback};
use protocol::Hash;
use tempfile::TempDir;

const PER_PAGE: u128 = 1 << 16;

struct Files(TempDir, Vec<(Digest, Hash)>);

impl Pages for Files {
    fn name(&self) -> Hash {
        Hash::default()
    }

    fn firsts(&self) -> Vec<Digest> {
        self.1.iter().map(|(first, _)| *first).collect()
    }

    async fn read(&self, number: usize) -> Result<Option<Bytes>, Setback> {
        let page = fs::read(self.0.path().join(number.to_string()))?;
        Ok((Hash::of(&page) == self.1[number].1).then(|| page.into()))
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Setback> {
    let length: u128 = env::args().nth(1).ok_or("give the number of digests")?.parse()?;
    let digest = |number: u128| Digest((number * (u128::MAX / length)).to_be_bytes());
    let mut files = Files(TempDir::new()?, Vec::new());
    for first in (0..length).step_by(PER_PAGE as usize) {
        let page = Vec::from_iter((first..length.min(first + PER_PAGE)).flat_map(|it| digest(it).0));
        fs::write(files.0.path().join(files.1.len().to_string()), &page)?;
        files.1.push((digest(first), Hash::of(&page)));
    }
    let (lists, mut whole, mut times, before) = (Lists::default(), None, Vec::new(), peak_kib()?);
    for asked in (0..100).map(|number| digest(number * length / 100)) {
        let began = Instant::now();
        if whole.is_none() && env::args().nth(2).is_some() {
            let mut digests = Vec::new();
            for number in 0..files.1.len() {
                let page = files.read(number).await?.ok_or("a page is gone")?;
                digests.extend(page.as_chunks().0.iter().copied().map(Digest));
            }
            whole = Some(List::new(digests, length as u64));
        }
        let proof = match &whole {
            Some(list) => list.prove(asked.prefix()),
            None => lists.prove(&files, asked.prefix()).await?.ok_or("a page is gone")?,
        };
        times.push(began.elapsed());
        assert_eq!(proof.verdict(asked), Some(protocol::Verdict::Saved));
    }
    times[1..].sort();
    let (first, median, slowest, grown) = (times[0], times[50], times[99], (peak_kib()? - before) / 1024);
    println!("first {first:.2?}; later {median:.2?}, at most {slowest:.2?}; memory grew {grown} MiB");
    Ok(())
}

fn peak_kib() -> Result<u64, Setback> {
    let status = fs::read_to_string("/proc/self/status")?;
    let peak = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
    Ok(peak.ok_or("the kernel keeps no peak")?.parse()?)
}
