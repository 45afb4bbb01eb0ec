//! Each fault does what it says.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use guildhall_host::{Call, Handler, Host, Incoming, Lane, NetError, Response, Route};
use guildhall_testhost::{MemoryDisk, World, WriteFault, run};

struct Echo;

impl Handler for Echo {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        stream::iter([request.body]).boxed()
    }
}

async fn echo(host: &Host, server: u8) -> Option<Result<usize, NetError>> {
    let (address, body) = ("b".into(), "hello".into());
    let call = Call { server: [server; 32], address, lane: Lane::Live, route: Route::Client, body };
    let reply = async { host.net.call(call).await?.try_collect::<Vec<_>>().await };
    let chunks = tokio::time::timeout(Duration::from_secs(1), reply).await.ok()?;
    Some(chunks.map(|chunks| chunks.concat().len()))
}

#[test]
fn calls_meet_keys_cuts_and_kills() {
    run(async {
        let world = World::new(1);
        let (client, server) = (world.node("a").start(None), world.node("b"));
        server.start(Some([1; 32]));
        server.serve(Arc::new(Echo));
        assert_eq!(echo(&client, 1).await, Some(Ok(5)));
        assert_eq!(echo(&client, 2).await, Some(Err(NetError::WrongKey)));
        world.cut_one_way("b", "a");
        assert_eq!(echo(&client, 1).await, None);
        world.heal();
        server.kill();
        assert!(matches!(echo(&client, 1).await, Some(Err(NetError::Unreachable(_)))));
    });
}

#[test]
fn power_loss_keeps_what_was_synced_and_may_lose_the_rest() {
    let sizes = (0..40).map(|seed| {
        let disk = MemoryDisk::new(seed);
        let (mount, path) = (disk.mount(), Path::new("/d/f"));
        mount.create_dir(Path::new("/d")).unwrap();
        let file = mount.create(path).unwrap();
        file.append(b"safe").and(file.sync()).and(mount.sync_dir(Path::new("/d"))).unwrap();
        disk.fail_writes(WriteFault::Kept, 0, 1);
        file.append(b"risk").unwrap_err();
        disk.power_loss();
        file.size().unwrap_err();
        disk.mount().open(path).unwrap().size().unwrap()
    });
    let sizes: Vec<_> = sizes.collect();
    assert_eq!((sizes.iter().min(), sizes.iter().max()), (Some(&4), Some(&8)));
}

#[test]
fn power_loss_leaves_holes_before_what_it_keeps_but_none_in_what_was_synced() {
    let has_hole = |seed: &u64| {
        let disk = MemoryDisk::new(*seed);
        let (mount, path) = (disk.mount(), Path::new("/d/f"));
        mount.create_dir(Path::new("/d")).unwrap();
        let file = mount.create(path).unwrap();
        file.append(&[1; 100]).and(file.sync()).and(mount.sync_dir(Path::new("/d"))).unwrap();
        file.append(&[2; 20_000]).unwrap();
        disk.power_loss();
        let bytes = disk.image().files.remove(path).unwrap();
        assert_eq!(bytes[..100], [1; 100]);
        bytes.windows(4).any(|window| window == [0, 0, 2, 2])
    };
    assert!((0..40).filter(has_hole).count() >= 5);
}
