//! Nothing that a stranger can make wait holds up the threads that sync the log.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, RwLock};
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use guildhall_host::{Call, Handler, Incoming, Lane, NetError, Response, Route, Task};
use guildhall_net::{Identity, NetOptions, Resolver, ServeOptions, listen, serve, system_host};

struct Silent;

impl Handler for Silent {
    fn handle(self: Arc<Self>, _: Incoming) -> Response {
        futures::stream::empty().boxed()
    }
}

/// Runs `test` with one thread for blocking jobs, so that anything else there would take it.
fn run(test: impl Future<Output = ()>) {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.max_blocking_threads(1).enable_all().build().unwrap();
    let ended =
        runtime.block_on(async { tokio::time::timeout(Duration::from_secs(60), test).await });
    runtime.shutdown_background();
    ended.expect("something waited for a stuck thread");
}

#[test]
fn slow_names_hold_up_no_sync_no_replica_and_no_known_server() {
    let (gate, started) = (Arc::new(RwLock::new(())), Arc::new(AtomicUsize::new(0)));
    let _shut = gate.write().unwrap();
    run(async {
        let (listener, identity) =
            (listen(([127, 0, 0, 1], 0).into()).unwrap(), Identity::new(&[1; 32]));
        let (address, gate, count) =
            (listener.local_addr().unwrap(), gate.clone(), started.clone());
        let resolver = Arc::new(Resolver::new(4, move |name| {
            if name.starts_with("slow") {
                count.fetch_add(1, SeqCst);
                drop(gate.read());
            }
            Ok(vec![address])
        }));
        let options = NetOptions { allow_loopback: true, ..NetOptions::server(identity.clone()) };
        let host = system_host(NetOptions { resolver, ..options });
        let (server, options) = (identity.key(), ServeOptions::new(host.threads.clone()));
        let _server = Task::spawn(serve(listener, identity, options, Arc::new(Silent)));
        let call = |name: &str, lane, route| {
            let call = Call { server, address: name.into(), lane, route, body: "".into() };
            host.net.call(call).map(|reply| reply.map(drop))
        };
        call("known.invalid:1", Lane::Live, Route::Server).await.unwrap();

        let slow = |index| call(&format!("slow-{index}.invalid:1"), Lane::Live, Route::Server);
        let refused = futures::stream::iter(0..100).map(slow).buffer_unordered(100).take(96);
        let too_many = Err(NetError::Unreachable("too many names are being resolved".into()));
        assert_eq!(refused.collect::<Vec<_>>().await, vec![too_many.clone(); 96]);
        while started.load(SeqCst) < 4 {
            tokio::task::yield_now().await;
        }
        assert_eq!(slow(100).await, too_many, "those whose callers have gone still count");

        host.threads.blocking(|| ()).await;
        call("fellow.invalid:1", Lane::Log, Route::Replica).await.unwrap();
        call("known.invalid:1", Lane::Copy, Route::Server).await.unwrap();
        call(&address.to_string(), Lane::Live, Route::Server).await.unwrap();
        assert_eq!(started.load(SeqCst), 4);
    });
}

#[test]
fn slow_reads_hold_up_no_sync() {
    let gate = Arc::new(RwLock::new(()));
    let _shut = gate.write().unwrap();
    run(async {
        let threads = system_host(NetOptions::user()).threads;
        for gate in vec![gate.clone(); 1000] {
            threads.spawn_read(Box::new(move || drop(gate.read())));
        }
        threads.blocking(|| ()).await;
    });
}

struct Named(&'static str);

impl Handler for Named {
    fn handle(self: Arc<Self>, _: Incoming) -> Response {
        futures::stream::iter([self.0.into()]).boxed()
    }
}

#[test]
fn a_name_that_led_to_another_replica_is_looked_up_again_on_every_lane() {
    run(async {
        let identity = Identity::new(&[1; 32]);
        let listeners = [0, 1].map(|_| listen(([127, 0, 0, 1], 0).into()).unwrap());
        let addresses = listeners.each_ref().map(|it| it.local_addr().unwrap());
        let leads_to = Arc::new(AtomicUsize::new(0));
        let record = leads_to.clone();
        let resolver =
            Arc::new(Resolver::new(4, move |_| Ok(vec![addresses[record.load(SeqCst)]])));
        let (_, replicas) =
            tokio::sync::watch::channel(vec!["a.invalid:1".into(), "b.invalid:1".into()]);
        let host =
            system_host(NetOptions { resolver, replicas, ..NetOptions::server(identity.clone()) });
        let start = |(replica, listener)| {
            let options =
                ServeOptions { replica: Some(replica), ..ServeOptions::new(host.threads.clone()) };
            let handler = Arc::new(Named(["a", "b"][replica]));
            Task::spawn(serve(listener, identity.clone(), options, handler))
        };
        let _servers = Vec::from_iter(listeners.into_iter().enumerate().map(start));
        for lane in [Lane::Log, Lane::Copy, Lane::Live, Lane::History] {
            let (server, address) = (identity.key(), "b.invalid:1".into());
            let call = Call { server, address, lane, route: Route::Replica, body: "".into() };
            leads_to.store(0, SeqCst);
            assert!(host.net.call(call.clone()).await.is_err());
            leads_to.store(1, SeqCst);
            assert_eq!(host.net.call(call).await.unwrap().next().await, Some(Ok("b".into())));
        }
    });
}

#[test]
fn a_late_answer_is_kept_and_stands_in_while_the_next_lookup_is_slow_or_fails() {
    let (answers, asked) = std::sync::mpsc::channel();
    let asked = std::sync::Mutex::new(asked);
    let resolver =
        Resolver::new(4, move |_| asked.lock().unwrap().recv().unwrap_or(Ok(Vec::new())));
    let answer = |port| answers.send(Ok(vec![([127, 0, 0, 1], port).into()])).unwrap();
    let find = async || {
        let found = resolver.find("a.invalid:1", false).await.unwrap();
        (found.addresses[0].port(), found.is_stale)
    };
    run(async {
        assert!((0..10).all(|_| find().now_or_never().is_none()), "all wait for one lookup");
        let (first, ()) = tokio::join!(biased; find(), async { answer(1) });
        assert_eq!([first, find().await], [(1, false), (1, true)]);
        answer(2);
        while find().await.0 == 1 {}
        assert_eq!(find().await, (2, true));
        answers.send(Err(std::io::Error::other("no name server"))).unwrap();
        assert_eq!(find().await, (2, true));
    });
}
