//! One group's backlog does not make another miss a stated time.

use futures::future::join_all;
use guildhall_protocol::{Policy, Setting};

use crate::harness::*;

#[test]
fn many_circles_that_expire_at_once_do_not_delay_another_groups_expiry() {
    const RETENTION_S: u32 = 100;
    const CIRCLES: usize = 1000;
    run(async {
        let scene = Scene::new(Policy::Full).await;
        let mut groups = Vec::new();
        for _ in 0..8 {
            groups.push(
                scene
                    .owner
                    .client()
                    .found(&scene.first.hint(), "Other", Policy::Full)
                    .await
                    .unwrap(),
            );
        }
        let circles = join_all((0..CIRCLES).map(|_| scene.circle(&[]))).await;
        let streams = circles.iter().map(|circle| (&scene.owner, *circle));
        let streams = Vec::from_iter(streams.chain(groups.iter().map(|it| (it, it.id().stream()))));
        join_all(streams.iter().map(|(group, stream)| async move {
            group.set(*stream, Setting::RetentionS(Some(RETENTION_S))).await.unwrap();
            group.send_text(*stream, "MARKER").await.unwrap();
        }))
        .await;
        scene.first.each(|node| node.set_disk_delay(ms(20), ms(20)));

        sleep(seconds((RETENTION_S + RETENTION_S / 10 + 5).into())).await;
        for (group, stream) in streams.iter().rev().take(20) {
            assert!(texts(&history(group, *stream).await).is_empty());
        }
        sleep(seconds(35)).await;
        assert!(scene.first.files_with(b"MARKER").is_empty());
    });
}
