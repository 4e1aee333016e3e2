# Arguments and files that were misread, and lost output

Models that had not written the code found these at 0.3.1. The tests are in `tests/system/test_typed_words.py`.

| How it showed | Cause | Fix |
|---|---|---|
| `--sample="" --dark` took no dark run | CLI11 reads `--name=` as `--name` | `parse_as_typed` makes two words of it, for every command |
| `call D send '[ON]'` applied `ON`; `-.5` was refused | CLI11 splits brackets, and takes `-.` for an option | The same function hides the first character until parsing is over |
| The argument `++` vanished, or was a usage error | CLI11 takes it for the end of a command | It is hidden likewise |
| `--module 010` was module 8 | CLI11 reads octal | Options of whole numbers drop leading zeros |
| `get … > full` exited 0; `run start > full` exited 1 while it recorded | Nothing checked the last flush, and every exception gave 1 | One check at the end. Commands that change something exit 4 |
| A geometry lost its `coffset`, or had a distance of 0 | A no-break space made the key an unknown one. No range was checked | That space is a blank, other such keys are refused, and so is a distance out of range |
| A lock's name forged a line of `history` | It was printed as it was | Text with control characters is quoted |
| A `.gitignore` counted as the hall's secrets | Any entry did | Only a rank's folder does, and the message names the cause |

Turning off CLI11's splitting was the first idea, but the same switch is what lets `ARG` take several words.
The secrets are not made beside a stray file, because the rename of the whole folder is what keeps two hosts from making different ones.
None of this costs time. `--modules [0,1]`, which the manual never showed, is now refused.

A model that reviewed the fix found that the byte which hides a word from the parser got into usage errors, and cut them short. `test_an_unexpected_word_is_named_as_typed` shows that it no longer does.
