//! Which of a folder's files hold its events. No row may be read twice, nor any that its table has removed.

use std::{
    collections::{HashMap, HashSet},
    fs::{self, File},
    hash::{DefaultHasher, Hasher},
    io::{BufRead, BufReader},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail, ensure};
use walkdir::{DirEntry, WalkDir};

use super::file::Shard;

/// What a file's name gains when it is converted, compressed or backed up.
const FORMS: &[&str] = &[
    ".csv", ".tsv", ".txt", ".parquet", ".snappy", ".gz", ".zst", ".zstd", ".bz2", ".xz", ".bak", ".orig",
    "~",
];

/// The files to read.
pub struct Listing {
    pub shards: Vec<Shard>,
    /// How many further paths led to one of them.
    pub links: u64,
}

impl Listing {
    /// The file at `path`, or all in that folder but for those that Spark and file managers leave beside the data.
    pub fn of(path: &Path) -> Result<Self> {
        if !path.is_dir() {
            let bytes = path.metadata().map_or(0, |it| it.len());
            return Ok(Self { shards: vec![Shard::new(path.into(), PathBuf::new(), bytes)], links: 0 });
        }
        let is_data = |entry: &DirEntry| {
            let name = entry.file_name().to_string_lossy();
            entry.depth() == 0 || !name.starts_with(['.', '_']) || name.contains('=')
        };
        let (mut listing, mut places) = (Self { shards: Vec::new(), links: 0 }, HashMap::new());
        let mut plain_folders = HashSet::new();
        for entry in
            WalkDir::new(path).follow_links(true).sort_by_file_name().into_iter().filter_entry(is_data)
        {
            let entry = entry?;
            if entry.file_type().is_dir() {
                // A partition of a table has its log above it.
                let folder = entry.path().canonicalize()?;
                folder
                    .ancestors()
                    .filter(|it| plain_folders.insert(it.to_path_buf()))
                    .try_for_each(check_has_no_log)?;
            } else if entry.file_type().is_file() {
                let (name, about) = (entry.path().strip_prefix(path)?.into(), entry.metadata()?);
                let place = *places.entry((about.dev(), about.ino())).or_insert(listing.shards.len());
                listing.put(Shard::new(entry.into_path(), name, about.len()), place)?;
            }
        }
        ensure!(!listing.shards.is_empty(), "the folder has no files");
        listing.find_twins(|shard| Ok(Some(without_forms(&shard.name))))?;
        let mut sizes = HashMap::<_, usize>::new();
        listing.shards.iter().for_each(|shard| *sizes.entry(shard.bytes).or_default() += 1);
        listing.find_twins(|shard| (sizes[&shard.bytes] > 1).then(|| digest(&shard.path)).transpose())?;
        Ok(listing)
    }

    /// If another path has led to the file at that `place`, keeps the one whose folders give it more columns.
    fn put(&mut self, shard: Shard, place: usize) -> Result<()> {
        let Some(first) = self.shards.get_mut(place) else {
            self.shards.push(shard);
            return Ok(());
        };
        self.links += 1;
        if !has_the_partitions_of(first, &shard) {
            ensure!(
                has_the_partitions_of(&shard, first),
                "{} and {} are one file, and their folders give it different columns; remove the link, or make it a copy",
                first.name.display(),
                shard.name.display()
            );
            *first = shard;
        }
        Ok(())
    }

    /// Marks each file that has the same `key` as an earlier one, unless their folders tell their rows apart.
    fn find_twins<K: Eq + std::hash::Hash>(
        &mut self,
        key: impl Fn(&Shard) -> Result<Option<K>>,
    ) -> Result<()> {
        let mut earlier = HashMap::<_, Vec<usize>>::new();
        for place in 0..self.shards.len() {
            let shard = &self.shards[place];
            let Some(key) = key(shard)? else { continue };
            let alike = earlier.entry(key).or_default();
            let is_twin = |it: &&Shard| has_the_partitions_of(it, shard) || has_the_partitions_of(shard, it);
            match alike.iter().map(|it| &self.shards[*it]).find(is_twin) {
                Some(twin) => self.shards[place].twin = Some(twin.name.clone()),
                None => alike.push(place),
            }
        }
        Ok(())
    }
}

fn has_the_partitions_of(shard: &Shard, other: &Shard) -> bool {
    let own = shard.partitions();
    other.partitions().iter().all(|it| own.contains(it))
}

/// Such a table keeps files that it has replaced or never committed, and only its log says which those are.
fn check_has_no_log(folder: &Path) -> Result<()> {
    let has = |name: &str| folder.join(name).exists();
    let lists = |inside: &str, is_wanted: fn(&str) -> bool| {
        let mut entries = fs::read_dir(folder.join(inside)).into_iter().flatten().flatten();
        entries.any(|entry| is_wanted(&entry.file_name().to_string_lossy()))
    };
    let kind = match () {
        () if has("_delta_log") => "a Delta table",
        () if has(".hoodie") => "a Hudi table",
        () if lists("metadata", |name| name.contains(".metadata.json")) => "an Iceberg table",
        () if has("manifest") && lists("snapshot", |name| name.starts_with("snapshot-")) => "a Paimon table",
        () if has("_spark_metadata") => "the output of a Spark stream",
        () if lists("", |name| name.starts_with("ducklake-") && name.ends_with(".parquet")) => {
            "a DuckLake table"
        }
        () if lists("", is_of_a_hive_transaction) => "a transactional Hive table",
        () => return Ok(()),
    };
    bail!(
        "{} is {kind}, whose files may hold rows that it has removed or rewritten; export its current rows to another \
         folder, as Parquet or CSV",
        folder.display()
    )
}

/// Such as `delta_0000001_0000001_0000`. A compaction leaves these beside the files that it makes of them.
fn is_of_a_hive_transaction(name: &str) -> bool {
    let is_id = |part: Option<&str>| part.is_some_and(|it| it.len() == 7 && it.parse::<u32>().is_ok());
    let mut parts = name.split('_');
    parts.next() == Some("delta") && is_id(parts.next()) && is_id(parts.next())
}

/// `events` for `events.csv.gz`.
fn without_forms(name: &Path) -> String {
    let name = name.to_string_lossy();
    let mut rest = &*name;
    while let Some(shorter) = FORMS.iter().find_map(|form| rest.strip_suffix(form)) {
        rest = shorter;
    }
    rest.into()
}

fn digest(path: &Path) -> Result<u64> {
    let (mut file, mut hasher) = (BufReader::new(File::open(path)?), DefaultHasher::new());
    loop {
        let bytes = file.fill_buf()?;
        if bytes.is_empty() {
            return Ok(hasher.finish());
        }
        hasher.write(bytes);
        let length = bytes.len();
        file.consume(length);
    }
}
