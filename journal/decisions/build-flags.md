# Speed without the build flags

**Problem.** `.cargo/config.toml` reaches neither `cargo install --git` nor a project that depends on the crates.

**What they lose.** A program that depends on `guildhall-protocol` was installed by `cargo install --git`, from a repository with a copy of that file, and again with the flag on the command line.
These are µs for each signature, the least of 400 tries on an AMD EPYC with AVX-512.

| In a batch of | 1 | 2 | 8 | 128 |
|---|---|---|---|---|
| As installed | 27 | 28 | 21.4 | 16.0 |
| With the flag | 32, by the same code | 19 | 13.7 | 12.0 |

By arithmetic that is 55 µs of the 1,100 that a join takes its authority, as much in a client, and 4 of the 26 µs for a copied message. Without AVX-512 nothing is lost.
The other loss was 30 ms in the first handshake with a browser. The listener now draws its first random byte when it loads its certificate.

| Way to the flag's gain | Verdict |
|---|---|
| A feature of curve25519-dalek | 5.1.1 has none. Its build script reads only the `--cfg` and the target's features. |
| A build script or a profile of ours | Neither reaches a dependency's `cfg` on stable Cargo. |
| A copy of the crate in this repository | It would work. But it is a fork of the code that every promise rests on, out of reach of its advisories and updates, for 5%. |
| A multiplication of our own | The same, and unreviewed. |
| **Say which flag to pass** | Done. Release archives have it. |

So the gain **still does not reach** someone who passes no flag. The mend belongs in that crate, which already chooses its code at run time.
