//! Bytes that change on a disk.

use guildhall_testhost::{Image, Node};

use super::{Scene, Site, seconds, sleep};

pub(super) fn rot_each(node: &Node, bytes: &[u8]) {
    let mut count = 0;
    for (path, file) in &node.disk().image().files {
        for (at, _) in (0..).zip(file.windows(bytes.len())).filter(|(_, it)| *it == bytes) {
            node.disk().flip_bit(path, at * 8);
            count += 1;
        }
    }
    assert!(count > 0, "no file holds them");
}

impl Site {
    /// Flips a bit of `text`, in whichever of the replica's files holds it.
    pub fn rot(&self, replica: usize, text: &[u8]) {
        for (path, bytes) in &self.back_up()[replica].files {
            if let Some(at) = bytes.windows(text.len()).position(|it| it == text) {
                return self.node(replica).disk().flip_bit(path, at as u64 * 8);
            }
        }
        panic!("no file holds it");
    }

    /// Flips a bit of `bytes` wherever the replica's files hold them.
    pub fn rot_each(&self, replica: usize, bytes: &[u8]) {
        rot_each(&self.node(replica), bytes);
    }
}

impl Scene {
    /// Brings a checkpoint, after which the log lets go of its entries.
    pub async fn trim_log(&self) {
        self.owner.retract(self.stream, self.say("trims the log").await).await.unwrap();
        sleep(seconds(60)).await;
    }

    /// Stops the first server.
    pub async fn backup_with_a_rotten_block(&self) -> Image {
        self.say("a message").await;
        self.owner.retract(self.stream, self.chatter(200).await).await.unwrap();
        sleep(seconds(400)).await;
        self.owner.retract(self.stream, self.say("typo").await).await.unwrap();
        sleep(seconds(60)).await;
        self.first.crash_all();
        self.first.rot(2, b"a message");
        self.first.back_up().remove(2).copied()
    }
}
