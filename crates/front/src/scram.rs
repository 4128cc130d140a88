//! Passwords. Only their SCRAM-SHA-256 verifiers are kept, in PostgreSQL's text form.

use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramSecret, ScramServerAuth, gen_salted_password};
use values::{SqlError, SqlState};

use crate::{
    link::{Closed, Link},
    wire::{Fields, Replies},
};

const SALT_BYTES: usize = 16;

#[derive(Clone)]
pub struct Verifier {
    iterations: usize,
    salt: Vec<u8>,
    stored_key: Vec<u8>,
    server_key: Vec<u8>,
}

impl Verifier {
    pub fn new(password: &str, salt: [u8; SALT_BYTES]) -> Self {
        let salted =
            gen_salted_password(password, &salt, SCRAM_ITERATIONS).expect("the default count is allowed");
        match ScramSecret::verifier_from_salted_password(salt.into(), salted, SCRAM_ITERATIONS) {
            ScramSecret::Verifier { salt, iterations, stored_key, server_key } => {
                Self { iterations, salt, stored_key, server_key }
            }
            ScramSecret::SaltedPassword { .. } => unreachable!("we asked for a verifier"),
        }
    }

    /// It is never stored, so its salt has nothing to protect. A fixed one lets clients reuse
    /// their salted password on every node.
    pub fn of_administrator(password: &str) -> Self {
        Self::new(password, *b"bucketbound:root")
    }

    /// Stands in for a role that does not exist, so that a stranger cannot tell. Its salt is the
    /// same on every node and at every attempt, as a real one's is, and no password fits it.
    pub fn decoy(&self, role: &str) -> Self {
        let mut bytes = [0; SALT_BYTES + 64];
        blake3::Hasher::new()
            .update(&self.server_key)
            .update(role.as_bytes())
            .finalize_xof()
            .fill(&mut bytes);
        let (salt, keys) = bytes.split_at(SALT_BYTES);
        Self {
            iterations: SCRAM_ITERATIONS,
            salt: salt.into(),
            stored_key: keys[..32].into(),
            server_key: keys[32..].into(),
        }
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (hashing, keys) = text.strip_prefix("SCRAM-SHA-256$")?.split_once('$')?;
        let ((iterations, salt), (stored_key, server_key)) =
            (hashing.split_once(':')?, keys.split_once(':')?);
        let key = |text| BASE64.decode(text).ok().filter(|key| key.len() == 32);
        Some(Self {
            iterations: iterations.parse().ok()?,
            salt: BASE64.decode(salt).ok()?,
            stored_key: key(stored_key)?,
            server_key: key(server_key)?,
        })
    }

    pub fn to_text(&self) -> String {
        let [salt, stored, server] =
            [&self.salt, &self.stored_key, &self.server_key].map(|it| BASE64.encode(it));
        format!("SCRAM-SHA-256${}:{salt}${stored}:{server}", self.iterations)
    }

    /// Has the client prove that it knows the password.
    pub async fn challenge(
        self,
        scram: &ScramServerAuth,
        link: &mut Link<'_>,
        user: &str,
    ) -> Result<(), Closed> {
        const OFFER: u32 = 10;
        const CONTINUE: u32 = 11;
        const FINAL: u32 = 12;
        let refusal = |_| wrong_password(user);
        let mut replies = Replies::default();
        let binds = scram.supports_channel_binding();
        replies.authentication(
            OFFER,
            if binds { b"SCRAM-SHA-256-PLUS\0SCRAM-SHA-256\0\0" } else { b"SCRAM-SHA-256\0\0" },
        );
        link.send(&mut replies).await?;

        let first = link.startup_message(Some(b'p')).await?;
        let mut first = Fields(&first);
        let (_mechanism, first) = (first.text()?, first.nullable()?.unwrap_or_default());
        let Self { iterations, salt, stored_key, server_key } = self;
        let secret = ScramSecret::Verifier { salt, iterations, stored_key, server_key };
        let (challenge, exchange) =
            scram.on_client_first_message_with_secret(first, secret).map_err(refusal)?;
        replies.authentication(CONTINUE, challenge.as_bytes());
        link.send(&mut replies).await?;

        let proof = link.startup_message(Some(b'p')).await?;
        let signature = exchange.on_client_final_message(&proof).map_err(refusal)?;
        replies.authentication(FINAL, signature.as_bytes());
        link.send(&mut replies).await
    }
}

fn wrong_password(user: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_PASSWORD, format!("password authentication failed for user \"{user}\""))
}
