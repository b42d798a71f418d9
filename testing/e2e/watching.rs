//! Metrics, the log's events and `sheaf top` say what really happened.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use rustls::{ClientConfig, ClientConnection, StreamOwned};
use serde_json::Value;
use sheaf_core::cluster::CatalogKind;
use sheaf_local::{ClusterShape, LocalCluster, Process, Role};
use sheaf_net::os::Keys;

use crate::image::whole;
use crate::rig::*;
use crate::strangers::strangers;

const SIZE: u64 = 48 * MIB + 5;
const SERVERS: u16 = 5;
const AGGREGATORS: u16 = 2;

/// A cluster whose processes serve metrics, and log as JSON.
fn watched() -> Rig {
    let rig = Rig::shaped(ClusterShape {
        servers: SERVERS,
        aggregators: AGGREGATORS,
        ..ClusterShape::default()
    });
    LocalCluster::down(rig.dir()).unwrap();
    fs::remove_dir_all(rig.dir().join("log")).unwrap();
    up(&rig);
    rig
}

fn up(rig: &Rig) {
    succeeds(talkative(&mut rig.sheaf("up ."), rig).env("SHEAF_METRICS", "127.0.0.1:0"));
}

fn talkative<'a>(command: &'a mut Command, rig: &Rig) -> &'a mut Command {
    command.env("SHEAF_LOG", "info").env("SHEAF_LOG_FORMAT", "json").env("SHEAF_TRAPS", rig.dir())
}

/// The fields of each `event` in a log.
fn events(log: &Path, event: &str) -> Vec<Value> {
    let text = fs::read_to_string(log).unwrap();
    let lines = text.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    lines.map(|line| line["fields"].clone()).filter(|fields| fields["event"] == event).collect()
}

fn of_servers(rig: &Rig, event: &str) -> Vec<Value> {
    (0..SERVERS).flat_map(|id| events(&rig.log_file(Role::Server.number(id)), event)).collect()
}

fn metrics_address(rig: &Rig, process: Process) -> String {
    events(&rig.log_file(process), "metrics").pop().unwrap()["address"].as_str().unwrap().into()
}

fn get(address: &str, path: &str, config: Arc<ClientConfig>) -> io::Result<String> {
    let client = ClientConnection::new(config, Keys::NAME.try_into().unwrap()).unwrap();
    let mut stream = StreamOwned::new(client, TcpStream::connect(address)?);
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n")?;
    let mut response = String::new();
    stream.read_to_string(&mut response).map(|_| response)
}

fn scrape(rig: &Rig, process: Process) -> BTreeMap<String, f64> {
    let key = rig.site().keys.client_config();
    let response = get(&metrics_address(rig, process), "/metrics", key).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    assert!(head.starts_with("HTTP/1.1 200") && body.ends_with("# EOF\n"), "{response}");
    let series = body.lines().filter(|line| !line.starts_with('#'));
    let series = series.map(|line| line.rsplit_once(' ').unwrap());
    series.map(|(name, value)| (name.to_owned(), value.parse().unwrap())).collect()
}

/// The sum of a series over the living processes that have it, if any does.
fn total(rig: &Rig, series: &str) -> Option<u64> {
    let living = rig.processes().into_iter().filter(|process| rig.instance(*process).is_some());
    let values = living.filter_map(|process| scrape(rig, process).get(series).copied());
    values.reduce(|a, b| a + b).map(|sum| sum as u64)
}

#[test]
fn metrics_count_what_the_roles_did() {
    let rig = watched();
    let (saved, loaded) = ("{kind=\"save\"}", "{kind=\"load\"}");
    let moved = |work| total(&rig, &format!("sheaf_aggregator_moved_bytes_total{work}")).unwrap();
    assert_eq!(total(&rig, "sheaf_up"), Some(rig.processes().len() as u64));
    assert_eq!((moved(saved), total(&rig, "sheaf_server_written_bytes_total")), (0, Some(0)));

    let image = rig.save_whole("f", 7, SIZE);
    // A cell may have been raced for, and so moved more than once.
    assert!((SIZE..=3 * SIZE).contains(&moved(saved)) && moved(loaded) == 0);
    assert!(total(&rig, "sheaf_server_written_bytes_total") > Some(SIZE));
    rig.load("f", None, &whole(SIZE, 2), &image).unwrap();
    assert!(moved(loaded) >= SIZE && total(&rig, "sheaf_server_read_bytes_total") >= Some(SIZE));
    assert!(total(&rig, "sheaf_aggregator_tasks_total{kind=\"save\",result=\"done\"}") > Some(0));
    assert!(total(&rig, "sheaf_catalog_swaps_total{result=\"applied\"}") > Some(0));

    eventually("one server tells of the checkpoint", || {
        total(&rig, "sheaf_checkpoint_number{file=\"f\"}") == Some(7)
            && total(&rig, "sheaf_checkpoint_declared_bytes{file=\"f\"}") == Some(SIZE)
            && total(&rig, "sheaf_aggregator_running_tasks{kind=\"load\"}") == Some(0)
    });
}

#[test]
fn metrics_are_only_for_those_with_the_key() {
    let rig = watched();
    let (ours, strangers) = (rig.site().keys.client_config(), strangers(&rig));
    for process in [Role::Catalog, Role::Server, Role::Aggregator].map(|role| role.number(0)) {
        let address = metrics_address(&rig, process);
        for stranger in strangers.clone() {
            assert!(get(&address, "/metrics", stranger.into()).is_err());
        }
        let (mut plain, mut said) = (TcpStream::connect(&address).unwrap(), Vec::new());
        plain.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        plain.read_to_end(&mut said).ok();
        assert!(!String::from_utf8_lossy(&said).contains("HTTP"));

        let _idlers: Vec<_> = (0..100).map(|_| TcpStream::connect(&address).unwrap()).collect();
        assert_eq!(scrape(&rig, process)["sheaf_up"], 1.0);
        mentions(&get(&address, "/", ours.clone()).unwrap(), &["404"]);
    }
}

#[test]
fn etcd_serves_its_own_metrics_to_the_key() {
    let rig = Rig::shaped(ClusterShape {
        servers: 3,
        catalog: CatalogKind::Etcd,
        ..ClusterShape::default()
    });
    let address = Role::Catalog.number(0).address(&rig.site().cluster).unwrap();
    let mut config = ClientConfig::clone(&rig.site().keys.client_config());
    config.alpn_protocols = vec![b"http/1.1".into()];
    mentions(&get(address, "/metrics", config.into()).unwrap(), &["etcd_server_has_leader 1"]);
}

#[test]
fn a_lost_disk_shows_until_it_is_repaired() {
    let rig = watched();
    rig.save_whole("f", 1, SIZE);
    let degraded = || rig.json("top --interval 100ms")["degraded_bytes"].as_u64();
    eventually("maintenance has counted", || degraded() == Some(0));

    // Without aggregators nothing can be repaired.
    (0..AGGREGATORS).for_each(|id| rig.kill(Role::Aggregator.number(id)).unwrap());
    let holds_most = |id: &u16| rig.files_of(Role::Server.number(*id)).count();
    let lost = (0..SERVERS).max_by_key(holds_most).unwrap();
    rig.destroy(Role::Server.number(lost));
    eventually("top shows the loss", || degraded() > Some(0));
    eventually("so do the metrics", || total(&rig, "sheaf_degraded_bytes") > Some(0));
    let text = succeeds(&mut rig.sheaf("top"));
    mentions(&text, &["0 of 2 up (not 0, 1)", &format!("4 of 5 up (not {lost})"), "LAST SAVED"]);

    up(&rig);
    eventually("it is whole", || degraded() == Some(0));
    let repairs = of_servers(&rig, "repair");
    assert!(repairs.iter().any(|it| it["file"] == "f" && it["rebuilt"].as_u64() > Some(0)));
    assert_eq!(total(&rig, "sheaf_events_total{event=\"repair\"}"), Some(repairs.len() as u64));
    assert!(total(&rig, "sheaf_aggregator_moved_bytes_total{kind=\"rebuild\"}") > Some(0));
    eventually("the old manifest was reclaimed", || {
        of_servers(&rig, "reclaim").iter().any(|it| it["objects"].as_u64() > Some(0))
    });
}

#[test]
fn top_says_when_there_is_no_catalog() {
    let rig = Rig::shaped(ClusterShape { servers: 3, aggregators: 1, ..ClusterShape::default() });
    rig.kill(Role::Catalog.number(0)).unwrap();
    mentions(&succeeds(&mut rig.sheaf("top --once")), &["Calls are unknown"]);
    assert!(rig.json("top")["catalog_unknown"].is_string());
}

/// These stop a process in mid-call with a trap.
mod in_mid_call {
    use std::process::{Child, Stdio};

    use nix::sys::signal::{Signal, kill};
    use nix::unistd::Pid;
    use serde_json::json;

    use super::*;

    /// A save of `f`, which pauses once all is written and nothing is synced.
    struct Import(Child);

    impl Import {
        fn paused(rig: &Rig) -> Self {
            fs::write(rig.dir().join("input"), vec![1; SIZE as usize]).unwrap();
            let mut command = Command::new("sh");
            command.args([
                "-c",
                "echo stop > $$.Written; exec \"$0\" import input f --cluster .",
                SHEAF,
            ]);
            let log = fs::File::create(rig.dir().join("job.log")).unwrap();
            talkative(&mut command, rig).current_dir(rig.dir()).stderr(log);
            let import = Self(command.stdout(Stdio::null()).spawn().unwrap());
            eventually("it has paused", || is_paused(&import.0));
            import
        }

        fn finish(mut self) {
            kill(Pid::from_raw(self.0.id() as i32), Signal::SIGCONT).unwrap();
            assert!(self.0.wait().unwrap().success());
        }
    }

    impl Drop for Import {
        fn drop(&mut self) {
            self.0.kill().and_then(|()| self.0.wait()).ok();
        }
    }

    #[test]
    #[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
    fn top_follows_a_save() {
        let rig = watched();
        let import = Import::paused(&rig);
        let view = rig.json("top --interval 100ms");
        let [call] = &view["calls"].as_array().unwrap()[..] else { panic!("{view}") };
        let facts = ["purpose", "file", "checkpoint", "phase", "bytes", "total_bytes"];
        assert_eq!(json!(facts.map(|it| &call[it])), json!(["save", "f", 1, "sync", SIZE, SIZE]));
        let domains = call["domains"].as_array().unwrap();
        let rates: Vec<_> = domains.iter().map(|it| it["mean_rate"].as_u64().unwrap()).collect();
        assert!(rates.is_sorted() && rates.last() > Some(&0), "{call}");
        let text = succeeds(&mut rig.sheaf("top --interval 100ms"));
        mentions(&text, &["save 1", "100%", "SLOWEST DOMAINS"]);

        import.finish();
        let view = rig.json("top --interval 100ms");
        assert_eq!((&view["calls"], &view["recent"][0]["bytes"]), (&json!([]), &json!(SIZE)));
    }

    #[test]
    #[cfg_attr(not(debug_assertions), ignore = "only a debug build has traps")]
    fn a_call_logs_each_event_once() {
        let rig = watched();
        let victim = rig.instance(Role::Aggregator.number(1)).unwrap().pid();
        fs::write(rig.dir().join(format!("{victim}.WindowFilled")), "kill").unwrap();
        let import = Import::paused(&rig);
        let holds_most = |server: &Process| rig.files_of(*server).count();
        rig.destroy((0..SERVERS).map(|id| Role::Server.number(id)).max_by_key(holds_most).unwrap());
        import.finish();

        let log = rig.dir().join("job.log");
        let [commit] = &events(&log, "commit")[..] else { panic!("not one commit") };
        let report = &rig.json("ls f")["files"][0]["checkpoints"][0]["report"];
        for field in ["checkpoint", "bytes", "pieces", "revoked", "rebuilt"] {
            assert_eq!(commit[field], report[field], "{field}");
        }
        let revocations = events(&log, "revocation");
        assert_eq!(commit["revoked"], revocations.len());
        assert!(revocations.iter().any(|it| it["aggregator"] == 1 && it["reason"] != "overtaken"));
        assert_eq!(events(&log, "rebuild")[0]["attempt"], commit["attempt"]);

        let mut again = rig.sheaf("import input f --checkpoint 1");
        fs::write(&log, fails(talkative(&mut again, &rig))).unwrap();
        let statuses: Vec<_> =
            events(&log, "call_error").iter().map(|it| it["status"].clone()).collect();
        assert_eq!(statuses, ["Conflict"]);
    }
}
