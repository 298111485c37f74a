# Bug 199: commands garbled arguments without a UTF-8 locale

Found by an independent tester (a model). Without `LANG`, `keyflow get Zoë` reported a present key as absent, and `deploy --parameter` stored U+FFFD.

**Cause.** The JVM decodes arguments by the locale, and an unset or uninstalled one is ASCII.

**Fix.** The launcher sets `LC_ALL=C.UTF-8` if the locale's encoding is ASCII, also for nodes, whose variables and file names are decoded in the same way. A command refuses an argument with U+FFFD, which is what undecodable bytes become.

**Cost.** One call of `locale` for each command. A key that really has U+FFFD needs another client than `keyflow get`.

**Test.** `ArgumentEncodingIT`. On real processes: `arguments_garbled_without_locale.py`.
