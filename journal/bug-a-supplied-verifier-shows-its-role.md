# A supplied verifier can show that its role exists

Kind: bug. Area: security. Status: open.

It was listed as a limit, and an independent reading of a3d88760, by a model, called it a broken promise. PostgreSQL has it too.

**Cause.** SCRAM tells a stranger the salt and the count of iterations. A name with no role gets 16 bytes and 4,096, as does a password that is given as text. A client may supply a verifier with others.

**Test.** `known_bug_a_supplied_verifier_shows_that_its_role_exists`.

## What is left

These were worked out on paper, and none was built.

| Option | Outcome |
|---|---|
| Convert the verifier | Impossible. Both numbers go into the key, and the server never sees the password |
| Give decoys the shapes that real roles have | Worse. A merchant could give itself a new shape and watch which names change. Those are the decoys |
| Give decoys and new verifiers random shapes | A round count such as 10,000 still stands out, and so would every verifier that is stored already or that psql makes |
| Refuse other shapes | It would work for new verifiers. But it forbids stronger hashing, and dumps of roles that the manual accepts would no longer load |
