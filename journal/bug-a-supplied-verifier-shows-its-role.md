# A supplied verifier can show that its role exists

Kind: bug. Area: security. Status: fixed.

It was listed as a limit, and an independent reading of a3d88760, by a model, called it a broken promise. PostgreSQL has it too.

**Cause.** SCRAM tells a stranger the salt and the count of iterations. A name with no role gets 16 bytes and 4,096, as does a password that is given as text. A client may supply a verifier with others.

**Fix.** Other shapes are refused. The manual promised both things, and that a stranger learns of no role is the stronger promise. A stored verifier still lets its role in, and shows it until its password is set again, which the changelog asks for.

**Test.** `a_supplied_verifier_is_taken_only_if_it_looks_like_a_decoy`.

| Option | Outcome |
|---|---|
| Convert the verifier | Impossible. Both numbers go into the key, and the server never sees the password |
| Give decoys the shapes that real roles have | Worse. A merchant could give itself a new shape and watch which names change. Those are the decoys |
| Give decoys and new verifiers random shapes | A round count such as 10,000 still stands out, and so would every verifier that is stored already or that psql makes |
| Refuse other shapes | Chosen. It forbids stronger hashing, and two lines of PostgreSQL's regression scripts are now refused |
