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

Profiles bound it more closely. The code that the flag selects has these shares of a process, and the code without it takes about twice as long. So each share is about what is lost.

| | % |
|---|---|
| An authority's leader, and a follower, in `avalanche.toml` on separate machines | 0.3, 0.6 |
| The target's leader during the copy | 3.2 |
| The largest home | 0 |
| The lab, in `extra/client-joins.toml` | 5.0 |

| Way to the flag's gain | Verdict |
|---|---|
| A feature of curve25519-dalek | 5.1.1 has none. Its build script reads only the `--cfg` and the target's features. |
| A build script or a profile of ours | Neither reaches a dependency's `cfg` on stable Cargo. |
| A copy of the crate in this repository | It would work. But it is a fork of the code that every promise rests on, out of reach of its advisories and updates, for 5%. |
| A multiplication of our own | The same, and unreviewed. |
| A copy under `[patch]`, whose build script always asks for that code | Tried on a small package. Installed by `cargo install --git`, a batch of 128 took 12.5 µs each. A project that depends on the package took 24.6, since Cargo ignores a dependency's patches. So it is 36,000 copied lines for half of the cases. |
| `commonware-cryptography-curve25519` 2026.10 | It has ZIP-215 and AVX-512 code. But it checks only messages that begin with the length of a namespace, which ours do not, and it calls itself alpha. |
| `ed25519-simd` 0.1; `solana-ed25519` 0.3 | The first does not compile without flags, and the second has dropped that code. |
| **Say which flag to pass** | Done. Release archives have it. |

So the gain **still does not reach** someone who passes no flag. The mend belongs in that crate, which already chooses its code at run time.
