//! Bytes that change on a disk.

use guildhall_testhost::Image;

use super::{Scene, Site, seconds, sleep};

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
}

impl Scene {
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
