//! A certificate and its key, as editors and other programs save them.

use crate::fixture::*;

#[test]
fn a_chain_and_its_key_are_read_however_they_were_saved() {
    let world = World::new();
    let [own, issuer] =
        ["localhost", "issuer"].map(|it| rcgen::generate_simple_self_signed([it.into()]).unwrap());
    let utf16 =
        |text: &str| format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let ways: [fn(&str) -> Vec<u8>; 4] = [
        |text| format!("\u{feff}{}", text.replace('\n', "\r\n")).into(),
        utf16,
        |text| {
            format!("# Joined by cat\n{}", text.replace("-----BEGIN", "\u{feff}-----BEGIN")).into()
        },
        |text| format!("  {}", text.replace('\n', " \n  ")).into(),
    ];
    for (number, save) in ways.into_iter().enumerate() {
        let mut home = world.stopped_server(&format!("home{number}"), 1);
        for (name, text) in [
            ("chain.pem", own.cert.pem() + &issuer.cert.pem()),
            ("key.pem", own.signing_key.serialize_pem()),
        ] {
            std::fs::write(home.config_file().with_file_name(name), save(&text)).unwrap();
        }
        edit_config(
            &home,
            "\n[web]",
            "\n[web]\ncertificate_file = \"chain.pem\"\nkey_file = \"key.pem\"",
        );
        start(&mut home);
    }
}
