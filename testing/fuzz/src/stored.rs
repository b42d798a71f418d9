//! What comes back from a disk: images, a server's folder, and the catalog's records.

use std::sync::Arc;
use std::time::Duration;

use sheaf_catalog::{Catalog, Ledger, MemoryCatalog, Selector, Swap};
use sheaf_coordinator::Context;
use sheaf_core::Status;
use sheaf_core::band::Band;
use sheaf_core::codec::checksum;
use sheaf_core::encoded::Compression;
use sheaf_core::extents::Extents;
use sheaf_core::image::{Blob, Entry, Index, LostParts, Manifest, Root, Segment};
use sheaf_core::records::{File, KeptCheckpoint, Purpose};
use sheaf_core::{
    AttemptId, ByteRange, Call, Checkpoint, FileName, Report, RunId, ServerId, SheafError,
};
use sheaf_format::{Stored, checked};
use sheaf_net::{Budget, Buffer, Host, JoinHandle};
use sheaf_server::format::record::{self, FOOTER, FORMAT_VERSION};
use sheaf_server::{Disk, MemoryDisk};
use sheaf_store::{Encoder, Image, Reader, Rebuild, SegmentReader, SegmentWriter, Writer};

use crate::choices::Choices;
use crate::live::{settle, start_servers};
use crate::machine::{object, simulate, small_cluster};

const LEASE: Duration = Duration::from_secs(60);

/// Servers on which an attempt is open.
struct Store {
    context: Context,
    disks: [MemoryDisk; 5],
    servers: Vec<JoinHandle<()>>,
}

impl Store {
    async fn start(host: &Host, choices: &mut Choices) -> Result<Self, SheafError> {
        let (ledger, id) =
            (Ledger::new(host, Arc::new(MemoryCatalog::default())), object(0).attempt);
        ledger.start_run("job", id.run, None).await?;
        ledger.open(id, &FileName::new("f")?, Purpose::Save(Checkpoint(1)), LEASE).await?;
        let context = Context::new(host, Arc::new(small_cluster(1 + choices.byte() % 2)), ledger);
        let disks: [MemoryDisk; 5] = Default::default();
        let servers = start_servers(&context, &disks);
        settle(host).await;
        Ok(Self { context, disks, servers })
    }

    fn writer(&self, serial: u32) -> Writer {
        Writer::new(&self.context.servers, object(serial), [].into())
    }

    fn reader(&self) -> Reader {
        Reader::new(&self.context.servers, [].into())
    }

    /// An honest segment of two entries.
    async fn write(
        &self,
        serial: u32,
        choices: &mut Choices,
    ) -> Result<(Arc<Segment>, Vec<Entry>), SheafError> {
        let (writer, all, mut entries) = (self.writer(serial), choices.extents(6, 250), Vec::new());
        for half in [ByteRange::new(0, 400), ByteRange::new(400, 4000)] {
            let extents: Extents = all.within(half).collect();
            let data = writer.put(vec![7; extents.bytes() as usize].into()).await?;
            entries.extend((extents.count() > 0).then_some(Entry { extents, data }));
        }
        Ok((writer.finish(&entries, &[]).await?, entries))
    }

    /// Does all that an aggregator or maintenance does with an image. Any of it may fail.
    async fn consume(&self, manifest: Manifest, lost: &LostParts) {
        let (memory, reader) = (Budget::new(1 << 14), Arc::new(self.reader()));
        let image = Image::new(reader.clone(), manifest.clone());
        for layer in 0..image.depth() {
            image.list(layer, ByteRange::ALL, 8).await.ok();
        }
        let wanted: Extents =
            [ByteRange::new(3, 333), ByteRange::new(340, 3000)].into_iter().collect();
        image
            .read_over(&wanted, &wanted, &mut vec![0; wanted.bytes() as usize], &memory)
            .await
            .ok();
        for (serial, segment) in (100..).zip(manifest.segments().values()) {
            for entry in reader.entries(segment).await.unwrap_or_default() {
                reader.mismatches(&entry.data).await;
            }
            let writer = |pass| self.writer(100 * serial + pass);
            Rebuild::new(&reader, &writer, &memory).segment(segment, lost).await.ok();
        }
    }
}

/// Runs a scenario in which the steps that were not tampered with must succeed.
fn run_scenario(scenario: impl AsyncFnOnce(&Host) -> Result<(), SheafError>) {
    simulate(Vec::new(), scenario).transpose().expect("what is honest succeeds");
}

/// Hostile manifests, indexes and groups, over stripes that are really there.
pub fn images(choices: &mut Choices) {
    run_scenario(async |host| {
        let mut store = Store::start(host, choices).await?;
        let (mut layers, mut lost) = (Vec::new(), LostParts::new());
        for serial in 0..2 {
            let (segment, entries) = store.write(serial, choices).await?;
            let mut segment = Arc::unwrap_or_clone(segment);
            if choices.flip() {
                segment.index = Index::Inline(choices.mangle(&entries.encode()).into());
            }
            lost.insert((ServerId(choices.below(5) as u16), segment.id));
            layers.push(vec![Band::whole(segment.into())]);
        }
        let manifest = Manifest::unfilled(layers);
        let root = store.writer(2).root(&manifest).await?;
        store.servers.truncate(5 - choices.below(3));
        store.reader().manifest(&choices.corrupt(&root)).await.ok();
        let stored = Manifest::decode(&choices.mangle(&manifest.encode())).ok();
        store.consume(stored.unwrap_or_else(|| choices.corrupt(&manifest)), &lost).await;
        Ok(())
    });
}

/// A window that is compressed, and whose blocks or table are then changed in ways that their stripes' checksums
/// do not show. Here alone a wrong answer is a failure, unless the table was forged.
pub fn blocks(choices: &mut Choices) {
    run_scenario(async |host| {
        let store = Store::start(host, choices).await?;
        let mut plain = Vec::new();
        for _ in 0..=choices.below(5) {
            let word = [&choices.take(8)[..], &[1]].concat();
            plain.extend(word.repeat(1 + choices.below(200)));
        }
        let all = ByteRange::at(0, plain.len() as u64);
        let extents = Extents::from_iter([all]);
        let mut window = Buffer::new(plain.len())?;
        window.copy_from_slice(&plain);
        let encoder = Encoder::new(host).with(Compression::On);
        let data = encoder.put_window(&store.writer(0), &extents, window).await?;
        let mut entry = Entry { extents, data };
        let reader = store.reader();
        assert!(reader.read_entry(&entry, all, None).await?.concat() == plain);

        let mangled = choices.mangle(&reader.read(&entry.data, ByteRange::ALL).await?.concat());
        if let Blob::Encoded(encoded) = &mut entry.data {
            encoded.stored = store.writer(1).put(mangled.into()).await?;
        }
        let span = ByteRange::new(choices.below(plain.len()) as u64, all.end);
        match reader.read_entry(&entry, span, None).await {
            Ok(chunks) => assert!(chunks.concat() == plain[span.indices()]),
            Err(error) => assert_eq!(error.status, Status::Corrupt),
        }
        reader.read_entry(&choices.corrupt(&entry), span, None).await.ok();
        Ok(())
    });
}

/// A server that starts on a folder whose stamp, trailer or copy of the catalog has been changed.
pub fn folders(choices: &mut Choices) {
    run_scenario(async |host| {
        let mut store = Store::start(host, choices).await?;
        let (segment, _) = store.write(0, choices).await?;
        let (servers, parts) = (store.context.servers.clone(), segment.parts.clone());
        assert!(servers.seal(parts.iter().copied()).await.is_empty());
        store.servers.clear();
        settle(host).await;
        for disk in &store.disks {
            let names = disk.names();
            forge(&*disk.mount(), &names[choices.below(names.len())], choices)
                .expect("the disk works");
        }
        store.servers = start_servers(&store.context, &store.disks);
        settle(host).await;
        servers.confirm(parts.iter().copied()).await;
        let (ledger, name) = (&store.context.ledger, FileName::new("f")?);
        _ = (ledger.start_run("other", RunId(99), None).await, ledger.file(&name).await);
        store
            .consume(Manifest::unfilled(vec![vec![Band::whole(segment)]]), &LostParts::new())
            .await;
        servers.scrub(parts.into_iter()).await;
        Ok(())
    });
}

/// Mangles a file, or else the record at its end and gives that a checksum that fits.
fn forge(disk: &dyn Disk, name: &str, choices: &mut Choices) -> std::io::Result<()> {
    let file = disk.read(name, 0, disk.stat(name)?.length)?;
    if name == "probe" {
        return disk.write(name, 0, &choices.mangle(&file));
    }
    if name.starts_with("catalog") {
        let length = u32::from_le_bytes(file[4..8].try_into().expect("it has four bytes")) as usize;
        let value = choices.mangle(&file[8..8 + length]);
        let covered = [&(value.len() as u32).to_le_bytes()[..], &value].concat();
        return disk.write(name, 0, &[&checksum(&covered).to_le_bytes()[..], &covered].concat());
    }
    let (before, last) = file.split_at(file.len() - record::length(&file, 1)? as usize);
    let mut record = choices.mangle(&last[..last.len() - FOOTER as usize]);
    record.extend([record.len() as u32, FORMAT_VERSION].map(u32::to_le_bytes).as_flattened());
    record.extend(checksum(&record).to_le_bytes());
    let before = if name == "stamp" { &record } else { before };
    let forged =
        if choices.below(4) == 1 { choices.mangle(&file) } else { [before, &record].concat() };
    disk.create(name)?;
    disk.write(name, 0, &forged)
}

/// The ledger's rules, on records that have been changed between one call and the next.
pub fn records(choices: &mut Choices) {
    run_scenario(async |host| {
        let catalog = Arc::new(MemoryCatalog::default());
        let (ledger, name, run) =
            (Ledger::new(host, catalog.clone()), FileName::new("f")?, object(0).attempt.run);
        ledger.start_run("job", run, Some("node:1")).await?;
        for call in 1..=5 {
            let (id, number) = (AttemptId { run, call: Call(call) }, Checkpoint(call * 2));
            ledger.claim_maintenance(ServerId(0), None).await.ok();
            let holds = ledger.open(id, &name, Purpose::Save(number), LEASE).await;
            let items = catalog.read(&[Selector::Prefix(String::new())]).await?;
            let item = &items[choices.below(items.len())];
            // With a right checksum, or no rule would ever see it.
            let value = checked::unwrap(&item.key, &item.value).unwrap_or(&item.value);
            let forged = checked::wrap(&item.key, &choices.mangle(value));
            let write = vec![(item.key.clone(), Some(forged))];
            catalog.swap(&Swap { expect: Vec::new(), write }).await?;

            let Ok(snapshot) = ledger.snapshot().await else { break };
            for file in snapshot.files.values() {
                file.begin(&name, Purpose::Load(Some(Checkpoint(choices.below(12) as u64)))).ok();
            }
            ledger.renew(id, &[].into()).await;
            let base =
                holds.ok().and_then(|mut opened| opened.holds.pop()).map(|base| base.attempt);
            let new = KeptCheckpoint {
                number,
                attempt: id,
                size: 1,
                declared: 1,
                time: 0,
                report: Default::default(),
                root: Root::default(),
                arrays: Default::default(),
                replaces: 0,
                lineage: None,
                save: None,
                mark: None,
                pin: None,
                descent: None,
            };
            let apply = |file: &mut File, _keep| {
                file.commit(&name, base, new.clone(), 1, File::stored_size)
                    .map(|()| Report::default())
            };
            _ = ledger.commit(id, &name, apply).await;
        }
        _ = (
            ledger.rendezvous("job").await,
            ledger.runs().await,
            ledger.changes_since(<_>::default(), Vec::new()).await,
            ledger.remove(&name, None, &ledger.file(&name).await.unwrap_or_default()).await,
        );
        Ok(())
    });
}
