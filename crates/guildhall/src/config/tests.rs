use super::*;

const HOME: &str =
    "key_file = \"k\"\nname = \"Кузня\"\n[[replica]]\naddress = \"127.0.0.1:7400\"\n";

fn parse(text: &str) -> Result<Config, String> {
    Config::parse(text, Path::new("/etc/guildhall"))
}

#[test]
fn defaults_allow_nobody_and_paths_follow_the_file() {
    let config = parse(HOME).unwrap();
    let nobody = Allowed { registrations: Who::Nobody, groups: Who::Nobody, handoffs: Who::Nobody };
    assert_eq!(config.allow, nobody);
    assert_eq!(config.replicas[0].listener().to_string(), "127.0.0.1:7400");
    assert_eq!(config.key_file(), Path::new("/etc/guildhall/k"));
    assert_eq!(config.directory(0), Path::new("/etc/guildhall/data/replica-0"));
}

#[test]
fn reads_a_file_as_people_save_it() {
    let untidy = HOME.replace('\n', " \t\r\n  ").replace("= \"", "=  \" ").replace("0\"", "0 \"");
    let utf16 = format!("\u{feff}{untidy}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    for bytes in [untidy.clone().into_bytes(), format!("\u{feff}{untidy}").into_bytes(), utf16] {
        assert_eq!(parse(&files::read_text(&bytes[..]).unwrap()), parse(HOME));
    }
}

#[test]
fn each_mistake_is_named() {
    let other = "[[replica]]\naddress = \"127.0.0.1:7401\"\n";
    for (text, named) in [
        (format!("nmae = 1\n{HOME}"), "unknown field `nmae`"),
        (format!("{HOME}lisen = 1"), "unknown field `lisen`"),
        (format!("{HOME}[allow]\nusers = 1"), "unknown field `users`"),
        (format!("{HOME}[allow]\nregistrations = \"all\""), "\"nobody\", \"anyone\""),
        (format!("{HOME}[allow]\nregistrations = [\"ab\"]"), "64 hexadecimal digits"),
        (format!("{HOME}[allow]\ngroups = \"anyone\""), "is a home only"),
        (format!("{HOME}web = \"0.0.0.0:443\""), "`certificate_file`"),
        (format!("{HOME}[web]\nkey_file = \"k\""), "both"),
        (format!("{HOME}[web]\nurl = \"example.org\""), "https://"),
        (format!("{HOME}{other}"), "not 2"),
        (format!("{HOME}{other}{other}"), "two replicas have the address"),
        (format!("logs = 0\n{HOME}"), "at least 1"),
        (format!("public_addresses = []\n{HOME}"), "1 to 8"),
        (HOME.replace("Кузня", &"n".repeat(65)), "64 bytes"),
        (HOME.replace("127.0.0.1", "a.example.org"), "listen = \"[::]:7400\""),
        (HOME.replace("127.0.0.1", "192.0.2.1"), "listen = \"0.0.0.0:7400\""),
        (HOME.replace("127.0.0.1", "0.0.0.0"), "others can call"),
        (HOME.replace("127.0.0.1", "https://a.example.org"), "others can call"),
        (HOME.replace("name = ", "name =\u{a0}"), "special space"),
        (HOME.replace(":7400", ""), "others can call"),
    ] {
        let error = parse(&text).unwrap_err();
        assert!(error.contains(named), "{text}\n=> {error}");
    }
}

#[test]
fn only_a_server_that_nobody_else_reaches_is_on_loopback() {
    for (text, expected) in [
        (HOME.to_owned(), true),
        (HOME.replace("127.0.0.1", "localhost"), true),
        (format!("{HOME}[web]\nurl = \"http://127.0.0.1:7420/\""), true),
        (format!("{HOME}listen = \"0.0.0.0:7400\""), false),
        (format!("public_addresses = [\"a.example.org:7400\"]\n{HOME}"), false),
        (format!("{HOME}[web]\nurl = \"https://a.example.org\""), false),
    ] {
        assert_eq!(parse(&text).unwrap().is_on_loopback(), expected, "{text}");
    }
}

#[test]
fn a_draft_reads_back_with_its_examples_switched_on() {
    let allow = Allowed { groups: Who::Keys([PublicKey([7; 32])].into()), ..Allowed::default() };
    let replica = |host| DraftReplica {
        address: format!("{host}.example.org:7400").parse().unwrap(),
        operator: "127.0.0.1:7410".parse().unwrap(),
        web: None,
    };
    let replicas = ["a", "b", "c"].map(replica).into();
    let draft =
        Draft { name: "\"{groups}\"".into(), witness: None, allow, web_url: None, replicas };
    let text = draft.render();
    let is_example = |line: &&str| {
        line.contains(" = ") || ["[quotas]", "[push]", "[web]", "[[front]]"].contains(line)
    };
    let lines = text.lines().map(|line| line.strip_prefix("# ").filter(is_example).unwrap_or(line));
    let config = parse(&lines.collect::<Vec<_>>().join("\n")).unwrap();
    assert_eq!((&config.name.0, &config.allow), (&draft.name, &draft.allow));
    assert_eq!((config.logs, config.certificate_files().is_some()), (Some(3), true));
    assert_eq!((config.fronts.len(), config.witness.is_some()), (1, true));
    assert_eq!(config.push.as_ref().map(|it| it.hosts.len()), Some(4));
    assert_eq!(config.quotas.of_addresses(), guildhall_host::AddressQuotas::default());
    assert_eq!(config.quotas.of_members().bytes, guildhall_server::MemberQuotas::default().bytes);
}
