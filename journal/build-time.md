# Build time

`scripts/demo` on a fresh Debian 12 with two cores took 8 min 50 s, most of it compiling 145 targets.
Precompiled headers looked like the cure, since parsing alone was a third to a half of a file's time.

One header with fmt, spdlog, nlohmann-json and the common standard headers took 8.6 s to make. These
are CPU-seconds with GCC 12 at `-O3`, one run each, on a busy machine:

| File | Plain | With `-include` of the precompiled header |
|---|---|---|
| `client/session.cpp` | 4.3 | 4.5 |
| `builder/builder.cpp` | 9.6 | 6.4 |
| `net/link.cpp` | 6.0 | 5.9 |
| `catalog/catalog.cpp` | 7.0 | 7.3 |
| `files/names.cpp` | 1.6 | 1.7 |
| `launch/startup.cpp` | 4.8 | 3.2 |

That is 13% in all, and only two files gained. It is not worth a second build folder for clang-tidy,
which cannot read GCC's precompiled headers, so there are none. The slowest files are the ones that
instantiate CLI11 (14 s each) and Beast (26 s).
