# Hung disks, bare mount points and reused run numbers

| How it showed | Cause | Fix |
|---|---|---|
| `doctor` did not exit while a disk hung | A thread that waits in the kernel keeps its process alive | Each check runs in a child process |
| A run's folder appeared in the archive's mount point | Every write made all folders above it, by path | The run's folder is made through a descriptor of the labelled folder, and no subfolder remakes it |
| A hall from a backup reused a number that its archive had | Only the catalog numbered runs | Exporters report the archive's newest run, and starts skip past it |
| `constants import` still reused it | Its client proposes the run, and does not know the archive | The control node puts `SkipRunNumbers` before that proposal. A field in the command would do the same, but change the log's format |

Wrong guess: that every write had to go through a descriptor. A write by path fails in an empty mount point, unless it makes the run's folder.
