# Building with any Go release

`simd/archsimd` changed in Go 1.27, and `make` failed there. It is an experiment, so it may change again.

| Option | Result |
|---|---|
| A second copy of the kernels for 1.27 | Not built: about 1,000 duplicated lines, and the same failure with 1.28 |
| Build tags alone | Compiles everywhere, but a newcomer gets the portable kernels, whose index scan is over 20 times slower |
| **Build tags, and `make` sets `GOTOOLCHAIN` to the version in `go.mod`** | With Go 1.26.0 and 1.27.0 installed, `make` built with 1.26.8 and the SIMD kernels. If the download fails, it warns and uses the installed Go |

A plain build with 1.27.0 showed a second fault: `go-json-experiment` is only a set of aliases there, which lacks `jsontext.AppendFloat`. CI now compiles with 1.27.0.
