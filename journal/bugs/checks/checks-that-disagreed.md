# Two of the simulator's checks disagreed on a module that came back

**Found by** the simulator, with `--machines --seeds 301238`. A model traced it.

**How it showed.** In a hall with no redundancy, two nodes had old folders after a power cut, and a train that had no verdict yet was adopted with one module. Their own folders then returned with the other two, of the same attempt. The nodes kept them, and the check at rest called them leftovers.

**Cause.** The check was wrong. The hall promises to keep such pieces, and another check fails if one is removed. The check at rest excused them only if they were of another attempt.

**Fix.** It excuses any sound module that the verdict lacks.
