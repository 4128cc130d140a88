//! How to reach a bucket: the `AWS_*` variables, and the profile that fills in what they leave out.

use std::{collections::BTreeMap, io::ErrorKind, path::PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use configparser::ini::Ini;

const KEY_ID: &str = "AWS_ACCESS_KEY_ID";
const SECRET: &str = "AWS_SECRET_ACCESS_KEY";
const TOKEN: &str = "AWS_SESSION_TOKEN";
const PROFILE: &str = "AWS_PROFILE";
/// How the names of the variables begin that say one thing in several ways. We write the first.
const ENDPOINT: &[&str] = &["AWS_ENDPOINT_URL", "AWS_ENDPOINT"];
const REGION: &[&str] = &["AWS_REGION", "AWS_DEFAULT_REGION"];
const IDENTITY: &[&str] = &[KEY_ID, SECRET, TOKEN, "AWS_TOKEN", "AWS_WEB_IDENTITY"];

#[derive(Clone, Default)]
pub struct Variables(pub BTreeMap<String, String>);

/// Where a second bucket differs from the first.
#[derive(Clone, Default, clap::Args)]
#[command(next_help_heading = "A target elsewhere")]
pub struct Elsewhere {
    /// The target's region [default: the source's]
    #[arg(long, env = "BUCKETBOUND_TO_REGION", value_name = "REGION")]
    to_region: Option<String>,
    /// The target's S3 endpoint [default: the source's]
    #[arg(long, env = "BUCKETBOUND_TO_ENDPOINT", value_name = "URL")]
    pub to_endpoint: Option<String>,
    /// The AWS profile that has the target's keys, and perhaps its region and endpoint
    #[arg(long, env = "BUCKETBOUND_TO_PROFILE", value_name = "NAME", conflicts_with = "to_access_key_id")]
    to_profile: Option<String>,
    /// The target's access key [default: the source's credentials]
    #[arg(long, env = "BUCKETBOUND_TO_ACCESS_KEY_ID", value_name = "ID", requires = "to_secret_access_key")]
    to_access_key_id: Option<String>,
    /// That key's secret. Prefer the variable, since others can read a command line
    #[arg(
        long,
        env = "BUCKETBOUND_TO_SECRET_ACCESS_KEY",
        value_name = "SECRET",
        hide_env_values = true,
        requires = "to_access_key_id"
    )]
    to_secret_access_key: Option<String>,
    /// That key's session token, if it is a temporary one
    #[arg(
        long,
        env = "BUCKETBOUND_TO_SESSION_TOKEN",
        value_name = "TOKEN",
        hide_env_values = true,
        requires = "to_access_key_id"
    )]
    to_session_token: Option<String>,
}

impl Variables {
    pub fn from_environment() -> Result<Self> {
        let text = |word: std::ffi::OsString| word.to_string_lossy().into_owned();
        Self(std::env::vars_os().map(|(name, value)| (text(name), text(value))).collect()).with_profile()
    }

    /// As in AWS's own tools, a variable comes before the profile, and that before the machine's role.
    fn with_profile(mut self) -> Result<Self> {
        // Compose files and CI pass on an unset variable as an empty one.
        self.0.retain(|_, value| !value.is_empty());
        let name = self.0.get(PROFILE);
        // Whoever gives keys and names no profile has said all that there is to say.
        if name.is_none() && self.has(IDENTITY) {
            return Ok(self);
        }
        Ok(self.profile(name.map(String::as_str), !self.has(IDENTITY))?.beneath(self))
    }

    pub fn at(self, endpoint: &str) -> Self {
        self.beneath(Self::of([(ENDPOINT[0], Some(endpoint.into()))]))
    }

    pub fn elsewhere(mut self, to: Elsewhere) -> Result<Self> {
        if let Some(name) = &to.to_profile {
            let profile = self.profile(Some(name), true)?;
            self = self.beneath(profile);
        }
        Ok(self.beneath(Self::of([
            (REGION[0], to.to_region),
            (ENDPOINT[0], to.to_endpoint),
            (KEY_ID, to.to_access_key_id),
            (SECRET, to.to_secret_access_key),
            (TOKEN, to.to_session_token),
        ])))
    }

    fn of<const N: usize>(values: [(&str, Option<String>); N]) -> Self {
        Self(values.into_iter().filter_map(|(name, value)| Some((name.into(), value?))).collect())
    }

    fn has(&self, starts: &[&str]) -> bool {
        self.0.keys().any(|name| starts.iter().any(|start| name.starts_with(start)))
    }

    /// Whatever `above` speaks of, it says alone: one key must not go out with another's token.
    fn beneath(mut self, above: Self) -> Self {
        for starts in [ENDPOINT, REGION, IDENTITY].into_iter().filter(|starts| above.has(starts)) {
            self.0.retain(|name, _| !starts.iter().any(|start| name.starts_with(start)));
        }
        self.0.extend(above.0);
        self
    }

    /// A profile that is named must exist. The default one need not.
    fn profile(&self, named: Option<&str>, needs_identity: bool) -> Result<Self> {
        let name = named.unwrap_or("default");
        let mut config = self.section("AWS_CONFIG_FILE", "config", &format!("profile {name}"))?;
        if name == "default" && config.is_none() {
            config = self.section("AWS_CONFIG_FILE", "config", name)?;
        }
        let credentials = self.section("AWS_SHARED_CREDENTIALS_FILE", "credentials", name)?;
        ensure!(
            named.is_none() || config.is_some() || credentials.is_some(),
            "there is no AWS profile {name}"
        );
        let settings = Self(config.into_iter().chain(credentials).flat_map(|section| section.0).collect());
        let is_indirect = settings.has(&["role_arn", "sso_", "credential_process", "login_session"]);
        ensure!(
            !(is_indirect && needs_identity && named.is_some()),
            "the AWS profile {name} gets its keys from a role, a login or a program, which is not supported. \
             Run: eval \"$(aws configure export-credentials --profile {name} --format env)\""
        );
        let get = |key: &str| settings.0.get(key).cloned();
        let key = |variable: &'static str| (variable, get(&variable.to_lowercase()).filter(|_| !is_indirect));
        Ok(Self::of([
            (REGION[0], get("region")),
            (ENDPOINT[0], get("endpoint_url")),
            key(KEY_ID),
            key(SECRET),
            key(TOKEN),
        ]))
    }

    fn section(&self, variable: &str, file: &str, heading: &str) -> Result<Option<Self>> {
        let usual = || Some(PathBuf::from_iter([self.0.get("HOME")?, ".aws", file]));
        let Some(path) = self.0.get(variable).map(PathBuf::from).or_else(usual) else { return Ok(None) };
        let text = match std::fs::read_to_string(&path) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => {
                return Ok(None);
            }
            text => text.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let mut ini = Ini::new_cs();
        // A secret may have any character in it.
        ini.set_inline_comment_symbols(Some(&[]));
        let mut sections = ini.read(text).map_err(|error| anyhow!("{}: {error}", path.display()))?;
        let valued = |(key, value): (String, Option<String>)| Some((key.to_lowercase(), value?));
        Ok(sections.remove(heading).map(|section| Self(section.into_iter().filter_map(valued).collect())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The `AWS_*` variables that come of these, in a home with several profiles.
    fn resolve(variables: &str, to: Elsewhere) -> Result<String> {
        let home = tempfile::tempdir()?;
        std::fs::create_dir(home.path().join(".aws"))?;
        let config = "[default]\r\nregion = r0\r\n# note\r\n[profile far]\r\nregion=r1\r\nendpoint_url = e1\r\n\
                      [profile staff]\r\nsso_session = s\r\n";
        let credentials = "[default]\naws_access_key_id = k0\naws_secret_access_key = s0\naws_session_token = t0\n\
                           [far]\naws_access_key_id = k1\naws_secret_access_key = s#1;=\n";
        std::fs::write(home.path().join(".aws/config"), config)?;
        std::fs::write(home.path().join(".aws/credentials"), credentials)?;
        let given = variables.split(' ').filter_map(|it| it.split_once('='));
        let mut given = Variables(given.map(|(name, value)| (format!("AWS_{name}"), value.into())).collect());
        given.0.insert("HOME".into(), home.path().display().to_string());
        let resolved = given.with_profile()?.elsewhere(to)?.0.into_iter().filter(|(name, _)| name != PROFILE);
        let spell = |(name, value): (String, String)| Some(format!("{}={value}", name.strip_prefix("AWS_")?));
        Ok(Vec::from_iter(resolved.filter_map(spell)).join(" "))
    }

    #[test]
    fn a_profile_fills_in_what_the_variables_leave_out() -> Result<()> {
        for (given, expected) in [
            ("", "ACCESS_KEY_ID=k0 REGION=r0 SECRET_ACCESS_KEY=s0 SESSION_TOKEN=t0"),
            ("ACCESS_KEY_ID=k SECRET_ACCESS_KEY=s", "ACCESS_KEY_ID=k SECRET_ACCESS_KEY=s"),
            ("PROFILE=default ACCESS_KEY_ID=k", "ACCESS_KEY_ID=k REGION=r0"),
            (
                "PROFILE=far SESSION_TOKEN=",
                "ACCESS_KEY_ID=k1 ENDPOINT_URL=e1 REGION=r1 SECRET_ACCESS_KEY=s#1;=",
            ),
            ("PROFILE=staff ACCESS_KEY_ID=k", "ACCESS_KEY_ID=k"),
            (
                "PROFILE=far DEFAULT_REGION=r",
                "ACCESS_KEY_ID=k1 DEFAULT_REGION=r ENDPOINT_URL=e1 SECRET_ACCESS_KEY=s#1;=",
            ),
        ] {
            assert_eq!(resolve(given, Elsewhere::default())?, expected, "{given}");
        }
        for (given, expected) in
            [("PROFILE=near", "no AWS profile near"), ("PROFILE=staff", "export-credentials")]
        {
            assert!(resolve(given, Elsewhere::default()).unwrap_err().to_string().contains(expected));
        }
        Ok(())
    }

    #[test]
    fn a_target_elsewhere_keeps_nothing_of_what_it_replaces() -> Result<()> {
        let source = "ACCESS_KEY_ID=k SECRET_ACCESS_KEY=s SESSION_TOKEN=t ENDPOINT_URL_S3=e DEFAULT_REGION=r";
        let to =
            Elsewhere { to_profile: Some("far".into()), to_region: Some("r2".into()), ..Default::default() };
        assert_eq!(
            resolve(source, to)?,
            "ACCESS_KEY_ID=k1 ENDPOINT_URL=e1 REGION=r2 SECRET_ACCESS_KEY=s#1;="
        );
        Ok(())
    }
}
