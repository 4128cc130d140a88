//! Passwords. Only their SCRAM-SHA-256 verifiers are kept, in PostgreSQL's text form.

use base64::{Engine, engine::general_purpose::STANDARD as BASE64};
use host::Host;
use pgwire::api::auth::sasl::scram::{SCRAM_ITERATIONS, ScramSecret, ScramServerAuth, gen_salted_password};
use values::{SqlError, SqlState, fail};

use crate::{
    link::{Closed, Link},
    wire::{Fields, Replies},
};

const SALT_BYTES: usize = 16;
const MAX_PASSWORD_BYTES: usize = 1024;
const PREFIX: &str = "SCRAM-SHA-256$";

#[derive(Clone)]
pub struct Verifier {
    iterations: usize,
    salt: Vec<u8>,
    stored_key: Vec<u8>,
    server_key: Vec<u8>,
}

impl Verifier {
    fn new(password: &str, salt: [u8; SALT_BYTES]) -> Self {
        let salted =
            gen_salted_password(password, &salt, SCRAM_ITERATIONS).expect("the default count is allowed");
        match ScramSecret::verifier_from_salted_password(salt.into(), salted, SCRAM_ITERATIONS) {
            ScramSecret::Verifier { salt, iterations, stored_key, server_key } => {
                Self { iterations, salt, stored_key, server_key }
            }
            ScramSecret::SaltedPassword { .. } => unreachable!("we asked for a verifier"),
        }
    }

    /// For the administrator. Its salt is the same on every node, so clients can reuse their salted password.
    pub fn unstored(secret: &[u8; 32], role: &str, password: &str) -> Self {
        let salt = Self::decoy(secret, role).salt;
        Self::new(password, salt.try_into().expect("a decoy's salt has the usual length"))
    }

    /// Stands in for a role that does not exist, so that a stranger cannot tell. Its salt is the same
    /// on every node and at every attempt, as a real one's is, and no password fits it. Anyone may ask
    /// for that salt, so it must not derive from a password, which could then be guessed offline.
    pub fn decoy(secret: &[u8; 32], role: &str) -> Self {
        let mut bytes = [0; SALT_BYTES + 64];
        blake3::Hasher::new_keyed(secret).update(role.as_bytes()).finalize_xof().fill(&mut bytes);
        let (salt, keys) = bytes.split_at(SALT_BYTES);
        Self {
            iterations: SCRAM_ITERATIONS,
            salt: salt.into(),
            stored_key: keys[..32].into(),
            server_key: keys[32..].into(),
        }
    }

    /// What to store for the text after PASSWORD, which may be a verifier already.
    pub fn to_store(host: &Host, password: &str) -> Result<String, SqlError> {
        if password.len() > MAX_PASSWORD_BYTES {
            fail!(LIMIT_EXCEEDED, "a password or verifier may have at most {MAX_PASSWORD_BYTES} bytes");
        }
        if !password.starts_with(PREFIX) {
            let salt = (u128::from(host.random()) << 64 | u128::from(host.random())).to_le_bytes();
            return Ok(Self::new(password, salt).to_text());
        }
        // Anyone who names a role is told both numbers, so others than a decoy's would show that it exists.
        match Self::parse(password)
            .filter(|it| (it.salt.len(), it.iterations) == (SALT_BYTES, SCRAM_ITERATIONS))
        {
            Some(verifier) => Ok(verifier.to_text()),
            // PostgreSQL would take it, as a verifier or as a password.
            None => Err(SqlError::unsupported(
                format_args!("a password that begins with {PREFIX} and is not a verifier that we take"),
                format!(
                    "A verifier needs a salt of {SALT_BYTES} bytes and {SCRAM_ITERATIONS} iterations, as psql makes it. \
                     Or give the password as text."
                ),
            )),
        }
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (hashing, keys) = text.strip_prefix(PREFIX)?.split_once('$')?;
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

    fn to_text(&self) -> String {
        let [salt, stored, server] =
            [&self.salt, &self.stored_key, &self.server_key].map(|it| BASE64.encode(it));
        format!("{PREFIX}{}:{salt}${stored}:{server}", self.iterations)
    }

    /// Has the client prove that it knows the password. Returns the message that tells it so, unsent.
    pub async fn challenge(
        self,
        scram: &ScramServerAuth,
        link: &mut Link,
        user: &str,
    ) -> Result<Replies, Closed> {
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
        Ok(replies)
    }
}

fn wrong_password(user: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_PASSWORD, format!("password authentication failed for user \"{user}\""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_supplied_verifier_is_taken_only_if_it_looks_like_a_decoy() {
        let decoy = Verifier::decoy(&[0; 32], "nobody");
        assert!(Verifier::to_store(&Host::real(), &decoy.to_text()).is_ok());
        for odd in [Verifier { iterations: 10_000, ..decoy.clone() }, Verifier { salt: vec![7; 32], ..decoy }]
        {
            assert!(Verifier::to_store(&Host::real(), &odd.to_text()).is_err(), "no decoy looks like it");
            assert!(Verifier::parse(&odd.to_text()).is_some(), "one that is stored still lets its role in");
        }
    }
}
