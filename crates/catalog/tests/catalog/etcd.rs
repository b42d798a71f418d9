//! Three real etcd members. Going through all three in turn makes sure of hitting the leader, and
//! shows that each one that came back can vote.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sheaf_catalog::{Catalog, Selector, Version, format, probe_member};
use sheaf_net::os::Keys;

use crate::load::Load;
use crate::meaning::{get, set};
use crate::rig::Rig;

const ALL: [u16; 3] = [0, 1, 2];
/// Time for many elections.
const A_GOOD_WHILE: Duration = Duration::from_secs(15);

/// Kills each member in turn under load, runs `script` on its folder, and starts it again.
async fn restart_each(rig: &Rig, script: impl Fn(u16) -> String) {
    Load::during(rig, async |load| {
        for member in ALL.into_iter().cycle().take(4) {
            rig.kill(&[member]);
            load.progress().await;
            rig.shell(&script(member));
            rig.start_and_wait(&[member]).await;
        }
    })
    .await;
}

pub async fn each_member_may_die(rig: &Rig) {
    restart_each(rig, |_| "true".into()).await;
}

pub async fn each_member_may_lose_its_disk(rig: &Rig) {
    restart_each(rig, |member| format!("rm -r {member}")).await;
}

pub async fn each_member_may_return_with_an_old_disk(rig: &Rig) {
    rig.shell("mkdir old && cp -a 0 1 2 old");
    restart_each(rig, |member| format!("rm -r {member} && cp -a old/{member} .")).await;
}

pub async fn each_member_may_pause(rig: &Rig) {
    Load::during(rig, async |load| {
        for member in ALL {
            rig.pause(member);
            load.progress().await;
            rig.resume(member);
            rig.until_serving(&[member]).await;
        }
    })
    .await;
}

pub async fn a_member_may_die_while_it_rejoins(rig: &Rig) {
    Load::during(rig, async |load| {
        for lifetime in (0..300).step_by(10) {
            rig.kill(&[0]);
            rig.start(0);
            rig.host.sleep(Duration::from_millis(lifetime)).await;
        }
        rig.until_serving(&[0]).await;
        rig.kill(&[1]);
        load.progress().await;
    })
    .await;
}

pub async fn two_members_may_restart_together(rig: &Rig) {
    Load::during(rig, async |load| {
        for pair in [[0, 1], [1, 2], [2, 0]] {
            rig.kill(&pair);
            rig.start_and_wait(&pair).await;
            load.progress().await;
        }
    })
    .await;
}

pub async fn two_members_go_on_once_the_third_is_replaced(rig: &Rig) {
    Load::during(rig, async |_| {
        rig.kill(&ALL);
        rig.shell("rm -r 0");
        rig.start_and_wait(&ALL).await;
        rig.kill(&[0]);
    })
    .await;
}

/// Leaves members 0 and 1 running, with a write that member 2 never saw. `old` is a copy of member
/// 1's folder from before that write.
async fn leave_a_write_on_two(rig: &Rig) {
    rig.kill(&[2]);
    save(rig, "member 1 is now ahead of member 2").await;
    rig.shell("cp -a 1 old");
    save(rig, "precious").await;
}

/// Leaves member 0 with a write that member 2 never saw. Member 1 acknowledged it, and then has
/// `script` run on its folder. Nothing is left running.
async fn strand_a_write(rig: &Rig, script: &str) {
    leave_a_write_on_two(rig).await;
    rig.kill(&[0, 1]);
    rig.shell(script);
}

async fn save(rig: &Rig, key: &str) {
    let (catalog, swap) = (rig.client(), set(key, Version::ABSENT, Some(b"")));
    rig.eventually(async || catalog.swap(&swap).await.ok()).await;
    assert!(exists(rig, key).await);
}

async fn exists(rig: &Rig, key: &str) -> bool {
    let catalog = rig.client();
    rig.eventually(async || get(&catalog, key).await.ok()).await.is_some()
}

async fn incarnation(rig: &Rig) -> u64 {
    rig.eventually(async || rig.client().incarnation().await.ok()).await
}

/// Asks through so many clients that each member that answers is asked. Each must be in the
/// `expected` incarnation, and have lost the stranded write, but not the one that came after.
async fn expect_one_history(rig: &Rig, expected: u64) {
    let keys = ["precious", "later"].map(|key| Selector::Key(key.into()));
    let read = async |catalog: Arc<dyn Catalog>| {
        rig.eventually(async || catalog.read_with_incarnation(&keys).await.ok()).await
    };
    for (items, incarnation) in join_all((0..32).map(|_| read(rig.client()))).await {
        assert_eq!(Vec::from_iter(items.iter().map(|item| &item.key)), ["later"]);
        assert_eq!(incarnation, expected);
    }
}

/// Starts the two members that lack the stranded write. The servers notice such a loss only if the
/// incarnation, which this gives, is none that was seen `before`.
async fn go_on_without_the_write(rig: &Rig, before: u64) -> u64 {
    rig.start_and_wait(&[1, 2]).await;
    save(rig, "later").await;
    let after = incarnation(rig).await;
    assert_ne!(after, before);
    expect_one_history(rig, after).await;
    after
}

/// Waits until member 0 serves, and shows that it then has the others' history, and can vote.
async fn expect_the_third_to_join(rig: &Rig, incarnation: u64) {
    rig.eventually(async || {
        expect_one_history(rig, incarnation).await;
        probe_member(&rig.host, &rig.site, 0).await
    })
    .await;
    rig.kill(&[1]);
    expect_one_history(rig, incarnation).await;
}

pub async fn any_two_members_go_on_after_a_crash_of_all(rig: &Rig) {
    Load::during(rig, async |load| {
        for [absent, one, other] in [[0, 1, 2], [1, 2, 0], [2, 0, 1]] {
            rig.kill(&ALL);
            rig.start_and_wait(&[one, other]).await;
            load.progress().await;
            rig.start_and_wait(&[absent]).await;
        }
    })
    .await;
}

pub async fn a_member_may_restart_while_another_is_away(rig: &Rig) {
    Load::during(rig, async |_| {
        rig.kill(&[0, 1]);
        rig.start_and_wait(&[1]).await;
    })
    .await;
}

pub async fn an_old_disk_and_a_lagging_one_go_on_in_a_new_incarnation(rig: &Rig) {
    let before = incarnation(rig).await;
    strand_a_write(rig, "rm -r 1 && mv old 1").await;
    let after = go_on_without_the_write(rig, before).await;
    rig.start(0);
    expect_the_third_to_join(rig, after).await;
}

/// The same two disks elect in the same term each time.
pub async fn two_disks_that_start_twice_are_two_incarnations(rig: &Rig) {
    let before = incarnation(rig).await;
    strand_a_write(rig, "rm -r 1 && mv old 1 && mkdir both && cp -a 1 2 both").await;
    let first = go_on_without_the_write(rig, before).await;
    rig.kill(&ALL);
    rig.shell("rm -r 1 2 && mv both/* .");
    go_on_without_the_write(rig, first).await;
}

pub async fn a_member_that_ran_all_along_cannot_mix_its_history_in(rig: &Rig) {
    let before = incarnation(rig).await;
    leave_a_write_on_two(rig).await;
    rig.pause(0);
    rig.kill(&[1]);
    rig.shell("rm -r 1 && mv old 1");
    let after = go_on_without_the_write(rig, before).await;
    rig.resume(0);
    expect_the_third_to_join(rig, after).await;
}

pub async fn a_running_member_keeps_a_write_that_the_two_others_lack(rig: &Rig) {
    leave_a_write_on_two(rig).await;
    rig.kill(&[1]);
    rig.shell("rm -r 1 && mv old 1");
    rig.start_and_wait(&[1, 2]).await;
    assert!(exists(rig, "precious").await);
}

/// Each of the two has applied another change at the same place in its log.
pub async fn disks_whose_histories_have_forked_never_start_together(rig: &Rig) {
    let before = incarnation(rig).await;
    strand_a_write(rig, "rm -r 1 && mv old 1").await;
    go_on_without_the_write(rig, before).await;
    rig.kill(&ALL);
    rig.start_and_wait(&[0, 2]).await;
    let incarnation = incarnation(rig).await;
    expect_one_history(rig, incarnation).await;
    // The member that gave up its disk has caught up, and can vote.
    rig.start_and_wait(&[1]).await;
    rig.kill(&[2]);
    expect_one_history(rig, incarnation).await;
}

async fn two_wait_for_the_third(rig: &Rig, two: [u16; 2], third: u16) {
    two.into_iter().for_each(|member| rig.start(member));
    rig.host.sleep(A_GOOD_WHILE).await;
    // Two that have started when they should not may also fail to answer, by luck.
    assert!(!two.into_iter().any(|member| rig.has_child(member)));
    assert!(get(&rig.client(), "precious").await.is_err());
    rig.start(third);
    rig.until_serving(&ALL).await;
}

pub async fn a_blank_disk_and_a_lagging_one_wait_for_the_third(rig: &Rig) {
    strand_a_write(rig, "rm -r 1").await;
    two_wait_for_the_third(rig, [1, 2], 0).await;
    assert!(exists(rig, "precious").await);
}

pub async fn an_old_disk_loses_nothing_if_all_three_are_present(rig: &Rig) {
    strand_a_write(rig, "rm -r 1 && mv old 1").await;
    rig.start_and_wait(&ALL).await;
    assert!(exists(rig, "precious").await);
}

pub async fn a_rollback_that_leaves_no_trace_loses_the_election(rig: &Rig) {
    strand_a_write(rig, "rm -r 1/etcd && cp -r old/etcd 1/etcd").await;
    // Plain etcd would use this time to elect member 1.
    rig.start(1);
    rig.start(2);
    rig.host.sleep(Duration::from_secs(3)).await;
    rig.start(0);
    rig.until_serving(&ALL).await;
    assert!(exists(rig, "precious").await);
}

pub async fn a_whole_catalog_may_be_moved(rig: &Rig) {
    save(rig, "precious").await;
    rig.kill(&ALL);
    rig.shell("mkdir old && mv 0 1 2 old && cp -r old/* .");
    rig.start_and_wait(&ALL).await;
    assert!(exists(rig, "precious").await);
}

pub async fn a_swap_inside_a_paused_member_is_void(rig: &Rig) {
    let create_and_delete = async |catalog: &Arc<dyn Catalog>, key: String| {
        catalog.swap(&set(&key, Version::ABSENT, Some(b""))).await.ok()?;
        let version = get(catalog, &key).await.ok()??.version;
        catalog.swap(&set(&key, version, None)).await.ok()?;
        Some(key)
    };
    for member in ALL {
        let clients: Vec<_> = (0..64).map(|_| rig.client()).collect();
        join_all(clients.iter().map(|catalog| get(catalog, "connect"))).await;
        rig.pause(member);
        let keys = (0..).map(|client| format!("{member}/{client}"));
        let work = clients.iter().zip(keys).map(|(catalog, key)| create_and_delete(catalog, key));
        let deleted: Vec<_> = join_all(work).await.into_iter().flatten().collect();
        assert!(!deleted.is_empty());
        rig.resume(member);
        rig.until_serving(&[member]).await;
        for key in deleted {
            assert!(!exists(rig, &key).await, "{key} came back");
        }
    }
}

pub async fn a_client_that_has_sent_a_swap_twice_can_use_a_new_catalog(rig: &Rig) {
    let catalog = rig.client();
    // One of the three is the member that the client uses.
    for member in ALL {
        rig.pause(member);
        let swap = set(&format!("old/{member}"), Version::ABSENT, Some(b""));
        rig.eventually(async || catalog.swap(&swap).await.ok()).await;
        rig.resume(member);
        rig.until_serving(&[member]).await;
    }
    rig.kill(&ALL);
    rig.shell("rm -r 0 1 2");
    ALL.into_iter().for_each(|member| format(&rig.site, member).unwrap());
    rig.start_and_wait(&ALL).await;
    let swap = set("new", Version::ABSENT, Some(b""));
    rig.eventually(async || catalog.swap(&swap).await.ok()).await;
    assert!(exists(rig, "new").await);
}

pub async fn reads_go_through_the_log(rig: &Rig) {
    get(&rig.client(), "a key that was only ever read").await.unwrap();
    rig.shell("grep -rq 'a key that was only ever read' */etcd/member/wal");
}

pub async fn no_port_serves_a_client_without_the_key(rig: &Rig) {
    let (ours, theirs) = (rig.site.secret_dir(), rig.site_with_another_key().secret_dir());
    // A member's own certificate names its incarnation, which the peer port demands as well.
    let curl = |url: &str, secret: Option<&std::path::Path>| {
        let mut command = Command::new("curl");
        command.args(["--silent", "--insecure", "--noproxy", "*", "--max-time", "60", url]);
        // The peer port takes HTTP/2 for gRPC, so curl would fail there even with the key.
        command.arg("--http1.1");
        if let Some(secret) = secret {
            let folder = if secret == ours { &rig.path(0) } else { secret };
            command.arg("--cert").arg(folder.join("cert.pem"));
            command.arg("--key").arg(secret.join(Keys::KEY_FILE));
        }
        command.output().unwrap().status.success()
    };
    let paths = ["version", "metrics", "debug/vars", "members", "raft", "v2/keys", "v3/kv/range"];
    for member in &rig.site.cluster.catalog.members {
        for address in [&member.address, member.peer_address.as_ref().unwrap()] {
            assert!(curl(&format!("https://{address}/version"), Some(&ours)));
            for url in paths.map(|path| format!("https://{address}/{path}")) {
                assert!(!curl(&url, None) && !curl(&url, Some(&theirs)), "{url}");
            }
            assert!(!answers_in_the_clear(address), "{address}");
        }
    }
}

fn answers_in_the_clear(address: &str) -> bool {
    let mut socket = TcpStream::connect(address).unwrap();
    socket.write_all(b"GET /version HTTP/1.0\r\n\r\n").unwrap();
    let mut answer = Vec::new();
    socket.read_to_end(&mut answer).ok();
    String::from_utf8_lossy(&answer).contains("etcd")
}
