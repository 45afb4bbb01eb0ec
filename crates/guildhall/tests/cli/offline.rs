//! Commands that need no server.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use guildhall::failure::Kind;
use serde_json::Value;

use crate::fixture::World;

#[test]
fn a_key_is_private_and_never_overwritten() {
    let world = World::new();
    let ada = world.user("ada");
    ada.fails("key show", Kind::Local, "there is no key");
    let key = ada.ok("key new");
    ada.fails("key new", Kind::Local, "already exists");
    assert_eq!(ada.ok("key show"), key);

    let file = ada.profile.join("user.key");
    let mode = |path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
    assert_eq!((mode(&ada.profile), mode(&file)), (0o700, 0o600));
    fs::set_permissions(&file, fs::Permissions::from_mode(0o644)).unwrap();
    ada.fails("key show", Kind::Local, "chmod 600");
}

#[test]
fn server_init_writes_a_config_that_reads_back() {
    let world = World::new();
    let operator = world.user("operator");
    let init =
        "server init ember --name Угли --replicas a.example:7400,b.example:7400,c.example:7400";
    let server = operator.ok(init);
    assert!(server.ends_with("@a.example:7400,b.example:7400,c.example:7400\n"));
    operator.fails(init, Kind::Local, "already exists");
    assert_eq!(operator.ok("server show --config ember/guildhall.toml"), server);
    operator.fails("serve --config ember/guildhall.toml", Kind::Usage, "--replica N");

    let file = world.path().join("ember/guildhall.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replace("data_directory", "data_dir"))
        .unwrap();
    operator.fails(
        "server show --config ember/guildhall.toml",
        Kind::Local,
        "unknown field `data_dir`",
    );
}

#[test]
fn errors_are_json_too_and_do_not_repeat_a_link() {
    let world = World::new();
    let (code, output, errors) = world.user("ada").run("--json join guildhall:s3cr3t", b"");
    let error: Value = serde_json::from_str(&errors).unwrap();
    assert_eq!((code, &*output), (Kind::InviteNotValid as i32, ""));
    assert_eq!(error["error"]["kind"], "invite_not_valid");
    assert!(!errors.contains("s3cr3t"));
}

#[test]
fn evidence_in_the_protocols_encoding_is_judged_as_the_vectors_say() {
    let world = World::new();
    let (ada, file) = (world.user("ada"), world.path().join("proof"));
    let vectors = include_str!("../../../../vectors/evidence.json");
    for vector in serde_json::from_str::<Value>(vectors).unwrap()["evidence"].as_array().unwrap() {
        let bytes = hex::decode(vector["hex"].as_str().unwrap()).unwrap();
        fs::write(&file, &bytes).unwrap();
        match vector["finding"]["position"].as_u64() {
            Some(at) => assert!(ada.ok("evidence check proof").contains(&format!("position {at}"))),
            None => drop(ada.fails("evidence check proof", Kind::Local, "proves nothing")),
        }
        fs::write(&file, &bytes[..bytes.len() - 1]).unwrap();
        ada.fails("evidence check proof", Kind::Local, "cannot read");
    }
}

#[test]
fn completions_name_the_commands() {
    let world = World::new();
    for shell in ["bash", "zsh", "fish"] {
        assert!(world.user("ada").ok(&format!("completions {shell}")).contains("diagnose"));
    }
}

#[test]
fn a_list_of_replicas_is_taken_as_a_file_from_windows_has_it() {
    let (world, list) = (World::new(), "\u{feff}127.0.0.1:7400, 127.0.0.1:7401,127.0.0.1:7402 \r");
    let mut command = world.user("ada").command("server init made --name made --replicas");
    let done = command.arg(list).output().unwrap();
    assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
    let hint = "@127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402";
    assert!(String::from_utf8_lossy(&done.stdout).contains(hint));
}
