# A release that can be deployed, and an outbox

## The release

Every user had to compile Turntable, and `deploy/Dockerfile` had never been built, because it needs a daemon and two base images.

| choice | taken | not taken |
| --- | --- | --- |
| the builder | 340 lines in `tools/dist`, on go-containerregistry. | GoReleaser and ko were not tried. ko starts from a base image. |
| the image's form | One `docker save` archive for each architecture. | One OCI index for both would need one push less, but older Docker can't load it. |
| root certificates | Mozilla's, from `x/crypto/x509roots`, pinned in `tools/go.mod`. | The build machine's bundle may hold a private authority, which every user would then trust. |
| the version | The one in `python/pyproject.toml`, with the commit beside it. | The repository has no tags, and a version from `git describe` would need respelling for the wheel and for the image's tag. |

The Dockerfile stays, since earlier releases documented it.

The test has skopeo and umoci read the image, so a mistake in how we call the library can't cancel out. It runs the image in a chroot with `/proc`, `/dev/shm` and `/dev/null`, as the image's user and with its environment.
That shows that the files suffice. It does not show that a container runtime takes the image. The macOS programs are only compiled, and their headers checked.
Once, by hand, the Linux arm64 program ran under qemu as one node of an amd64 cluster, where it created a table and took a write.

## The outbox

`docs/offline.md` names batches by producer and sequence. Three simpler programs were tried against its test, which failed each:

| the simpler program | what happened |
| --- | --- |
| An idempotency key for each batch. | The batch landed twice once the table had forgotten the key. |
| SQLite's row ids, without `AUTOINCREMENT`. | An emptied outbox counted from 1 again. A new batch with the same rows was taken for a repeat, and lost. |
| Set a batch aside after any refusal. | A revoked token set good batches aside, one of which had landed. Adding that again would double it. |

The first draft saved whatever JSON it was given. A row that was no dict then made the client raise before any request, on every later `send`. So `add` now refuses it.

We feared that a batch which had landed, and whose column was then dropped, would be refused as bad and so be added again by hand. The node answers that it is a duplicate, and a test now keeps that so.
