//! A retraction follows its text to whichever place a later copy has it at.

use guildhall_client::Text;

use super::losses::{back_up, witnessed};
use super::repeats::{lose, repeat_all};
use crate::harness::*;

#[test]
fn a_retraction_finds_a_text_whose_repeat_this_device_has_no_receipt_for() {
    run(async {
        let (scene, _home, member) = witnessed().await;
        let (group, stream, empty) = (&member.group, scene.stream, back_up(&scene.first).await);
        group.send_text(stream, "secret").await.unwrap();
        let (first, twin) = (back_up(&scene.first).await, group.client().restore(group.state()));
        lose(&scene, &empty).await;
        repeat_all(&twin).await.unwrap();
        let repeat = history(&scene.owner, stream).await.iter().find_map(Text::of).unwrap();
        group.retract(stream, repeat.position).await.unwrap();
        lose(&scene, &first).await;
        repeat_all(group).await.unwrap();
        assert_eq!(texts(&history(&scene.owner, stream).await), [""; 0]);
    });
}
