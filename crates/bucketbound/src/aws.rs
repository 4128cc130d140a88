//! How to reach a bucket: the `AWS_*` variables, and the profile that fills in what they leave out.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use stores::Profile;

const KEY_ID: &str = "AWS_ACCESS_KEY_ID";
const SECRET: &str = "AWS_SECRET_ACCESS_KEY";
const TOKEN: &str = "AWS_SESSION_TOKEN";
const PROFILE: &str = "AWS_PROFILE";
/// How the names of the variables begin that say one thing in several ways. We write the first.
const ENDPOINT: &[&str] = &["AWS_ENDPOINT_URL", "AWS_ENDPOINT"];
const REGION: &[&str] = &["AWS_REGION", "AWS_DEFAULT_REGION"];
const IDENTITY: &[&str] = &[KEY_ID, SECRET, TOKEN, "AWS_TOKEN", "AWS_WEB_IDENTITY", PROFILE];
const KMS_KEY: &str = "AWS_SSE_KMS_KEY_ID";
const ENCRYPTION: &[&str] = &["AWS_SERVER_SIDE_ENCRYPTION", "AWS_SSE_"];
/// The settings of a profile that stand for variables.
const SETTINGS: [(&str, &str); 4] = [
    ("region", REGION[0]),
    ("endpoint_url", ENDPOINT[0]),
    ("ca_bundle", "AWS_CA_BUNDLE"),
    ("use_fips_endpoint", "AWS_USE_FIPS_ENDPOINT"),
];
/// A profile with any of these says who we are.
const KEY_SOURCES: [&str; 3] = ["aws_access_key_id", "role_arn", "credential_process"];
const LOGINS: [&str; 3] = ["sso_session", "sso_start_url", "login_session"];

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
    /// The KMS key that encrypts the target [default: the source's, but in another region or at another endpoint the bucket's own default]
    #[arg(long, env = "BUCKETBOUND_TO_KMS_KEY_ID", value_name = "KEY")]
    to_kms_key_id: Option<String>,
}

impl Elsewhere {
    /// With these for what neither its flags nor a profile may say.
    pub fn or_at(self, endpoint: Option<String>, region: Option<String>) -> Self {
        match self.to_profile {
            Some(_) => self,
            None => Self {
                to_endpoint: self.to_endpoint.or(endpoint),
                to_region: self.to_region.or(region),
                ..self
            },
        }
    }
}

impl Variables {
    pub fn from_environment() -> Result<Self> {
        let text = |word: std::ffi::OsString| word.to_string_lossy().into_owned();
        Self(std::env::vars_os().map(|(name, value)| (text(name), text(value))).collect()).with_profile()
    }

    /// As in AWS's own tools, a variable comes before the profile, and that before the machine's role.
    /// Afterwards `AWS_PROFILE` is set only if the keys are to come from that.
    fn with_profile(mut self) -> Result<Self> {
        // Compose files and CI pass on an unset variable as an empty one.
        self.0.retain(|_, value| !value.is_empty());
        let name = self.0.remove(PROFILE);
        // Whoever gives keys and names no profile has said all that there is to say.
        if name.is_none() && self.has(IDENTITY) {
            return Ok(self);
        }
        Ok(self.profile(name.as_deref(), !self.has(IDENTITY))?.beneath(self))
    }

    /// The endpoint and the region.
    pub fn whereabouts(&self) -> [Option<String>; 2] {
        [ENDPOINT, REGION].map(|starts| self.value(starts).cloned())
    }

    pub fn at(self, endpoint: &str) -> Self {
        self.beneath(Self::of([(ENDPOINT[0], Some(endpoint.into()))]))
    }

    /// With the keys that `other` has, even if those are the machine's own.
    pub fn with_keys_of(mut self, mut other: Self) -> Self {
        let is_identity = |name: &String| IDENTITY.iter().any(|start| name.starts_with(start));
        self.0.retain(|name, _| !is_identity(name));
        self.0.extend(other.0.extract_if(.., |name, _| is_identity(name)));
        self
    }

    pub fn elsewhere(mut self, to: Elsewhere) -> Result<Self> {
        let place = |it: &Self| [REGION, ENDPOINT].map(|starts| it.value(starts).cloned());
        let (home, encryption) = (place(&self), self.0.get(ENCRYPTION[0]).cloned());
        if let Some(name) = &to.to_profile {
            let profile = self.profile(Some(name), true)?;
            self = self.beneath(profile);
        }
        self = self.beneath(Self::of([
            (REGION[0], to.to_region),
            (ENDPOINT[0], to.to_endpoint),
            (KEY_ID, to.to_access_key_id),
            (SECRET, to.to_secret_access_key),
            (TOKEN, to.to_session_token),
        ]));
        // A KMS key belongs to one region, but an alias may name a key in each.
        if place(&self) != home && self.0.get(KMS_KEY).is_some_and(|key| !key.starts_with("alias/")) {
            self.0.retain(|name, _| !ENCRYPTION.iter().any(|start| name.starts_with(start)));
        }
        if let Some(key) = to.to_kms_key_id {
            let kind = encryption.filter(|kind| kind.starts_with("aws:kms")).unwrap_or("aws:kms".into());
            self.0.extend([(ENCRYPTION[0].into(), kind), (KMS_KEY.into(), key)]);
        }
        Ok(self)
    }

    fn of<const N: usize>(values: [(&str, Option<String>); N]) -> Self {
        Self(values.into_iter().filter_map(|(name, value)| Some((name.into(), value?))).collect())
    }

    fn value(&self, starts: &[&str]) -> Option<&String> {
        self.0.iter().rfind(|(name, _)| starts.iter().any(|start| name.starts_with(start))).map(|it| it.1)
    }

    fn has(&self, starts: &[&str]) -> bool {
        self.value(starts).is_some()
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
        let wanted = [&SETTINGS.map(|it| it.0)[..], &KEY_SOURCES, &LOGINS].concat();
        let settings = Profile::new(name, &self.0).settings(&wanted).map_err(anyhow::Error::msg)?;
        ensure!(named.is_none() || settings.is_some(), "there is no AWS profile {name}");
        let settings = settings.unwrap_or_default();
        let has_any = |names: &[&str]| names.iter().any(|name| settings.contains_key(name));
        ensure!(
            !(needs_identity && has_any(&LOGINS)),
            "the AWS profile {name} gets its keys from a login, which is not supported. Use a profile that has \
             `credential_process = aws configure export-credentials --profile {name}`"
        );
        let mut variables =
            Self::of(SETTINGS.map(|(setting, variable)| (variable, settings.get(setting).cloned())));
        if needs_identity && has_any(&KEY_SOURCES) {
            variables.0.insert(PROFILE.into(), name.into());
        }
        Ok(variables)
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
                      [profile staff]\r\nsso_session = s\r\n[profile bare]\r\nca_bundle = c\r\n";
        let credentials = "[default]\naws_access_key_id = k0\naws_secret_access_key = s0\naws_session_token = t0\n\
                           [far]\naws_access_key_id = k1\naws_secret_access_key = s#1;=\n";
        std::fs::write(home.path().join(".aws/config"), config)?;
        std::fs::write(home.path().join(".aws/credentials"), credentials)?;
        let given = variables.split(' ').filter_map(|it| it.split_once('='));
        let mut given = Variables(given.map(|(name, value)| (format!("AWS_{name}"), value.into())).collect());
        given.0.insert("HOME".into(), home.path().display().to_string());
        let resolved = given.with_profile()?.elsewhere(to)?.0.into_iter();
        let spell = |(name, value): (String, String)| Some(format!("{}={value}", name.strip_prefix("AWS_")?));
        Ok(Vec::from_iter(resolved.filter_map(spell)).join(" "))
    }

    #[test]
    fn a_profile_fills_in_what_the_variables_leave_out() -> Result<()> {
        for (given, expected) in [
            ("", "PROFILE=default REGION=r0"),
            ("ACCESS_KEY_ID=k SECRET_ACCESS_KEY=s", "ACCESS_KEY_ID=k SECRET_ACCESS_KEY=s"),
            ("PROFILE=default ACCESS_KEY_ID=k", "ACCESS_KEY_ID=k REGION=r0"),
            ("PROFILE=far SESSION_TOKEN=", "ENDPOINT_URL=e1 PROFILE=far REGION=r1"),
            ("PROFILE=bare", "CA_BUNDLE=c"),
            ("PROFILE=staff ACCESS_KEY_ID=k", "ACCESS_KEY_ID=k"),
            ("PROFILE=far DEFAULT_REGION=r", "DEFAULT_REGION=r ENDPOINT_URL=e1 PROFILE=far"),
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
        assert_eq!(resolve(source, to)?, "ENDPOINT_URL=e1 PROFILE=far REGION=r2");
        Ok(())
    }

    #[test]
    fn a_kms_key_stays_in_its_region() -> Result<()> {
        let (start, kms) = ("ACCESS_KEY_ID=k REGION", "SERVER_SIDE_ENCRYPTION=aws:kms SSE_KMS_KEY_ID");
        for (key, region, own, expected) in [
            ("arn", "r0", None, format!("{start}=r0 {kms}=arn")),
            ("arn", "r1", None, format!("{start}=r1")),
            ("arn", "r1", Some("own"), format!("{start}=r1 {kms}=own")),
            ("alias/a", "r1", None, format!("{start}=r1 {kms}=alias/a")),
        ] {
            let (to_region, to_kms_key_id) = (Some(region.into()), own.map(Into::into));
            let to = Elsewhere { to_region, to_kms_key_id, ..Default::default() };
            assert_eq!(resolve(&format!("{start}=r0 {kms}={key}"), to)?, expected);
        }
        Ok(())
    }
}
