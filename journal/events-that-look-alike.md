# Events that look alike

In each row, two events give the same input, so no program can be right in both. The default is the choice that stores or writes nothing wrong.

| The two events | Why they cannot be told apart | Default, and its cost |
|---|---|---|
| A first value that a setter would take, and one that it would refuse | Only a running driver can refuse, and its constructor gives the hardware the value | Refuse what is further from zero than the last known value. A higher value, or another text, takes two writes |
| An `mbbo` with raw values 1, 2, 4, and one with 1, 2, 4, 0 | Every field agrees | Refuse state 3. The second needs `limits`. This reverses [an earlier choice](bugs/epics/epics-other-values.md) |
| A port whose queue takes seconds, and a dead machine | Neither sends a packet within 2.5 s, and a dead machine's link must be down within 3 s | Drop the link and dial again |
| A storage node that is cut off or very late, and one that is gone | Both are silent. A run must finish without a dead node, and a verdict never changes | The train is lost or partial. The ledger names the node, and its pieces stay |
| A request that a failed control node never read, and one that it has passed on | Neither is answered | Stop repeating it at its deadline, and answer `unknown` |

Not chosen for first values: to start the driver with the last known value, and then call the setter. A supply that had ramped to 0 V would get 490 V back, which nobody asked for.
A value nearer to zero still reaches the constructor unchecked, as each stored value does at a restart.

## Three of these are bugs after all

A model that had not written the code reviewed the rows. The inputs are alike only because of what our own programs send or ask, so these are known issues again.

| Issue | What a program could do |
|---|---|
| 1.18 | A driver could declare a check that needs no instance. An interlock may forbid a low value too, and an expected failure now shows one passing |
| 2.4 | Such a port still carries bytes, so some node hears that machine. Nodes could ask each other, or stop using a link without closing it |
| 3.7 | The request could carry its deadline in the hall's time, for the control node to check |

## 1.18: a constructor gets only what its driver has vouched for

That is the last known value, the goal of a write that the setter let begin, or the class's first value. The last two count only towards zero.
The goal is stored beside a lost setting. It is dropped if the driver ends the write by itself, since a setter can refuse after its first `yield`.
A setting with no value at all used to let any through. Its driver now starts without one, and the setter gets the write.

| Not chosen | Why |
|---|---|
| A declared check that needs no instance | Every driver that declares none keeps the bug, and plugins would need a rebuild |
| Always allow zero | A pump's setter may refuse just that |
| Only the last known value | A supply that has ramped to 0 V would have to get 490 V back |

Any other value now takes two writes. If the class's first value is high and no lower goal is stored, as after a lost disk, a low start needs a change to the class.

## 3.7: a request that may be applied is answered `unknown`

The issue's own case already was. A deadline in the request was not built: a control node can stall just after checking it, and so can etcd, so the answer would stay `unknown`.
A reading of the other ways in which a start, stop, edit or tuning ends found two that did deny a request that was on its way.
A replaced catalog gave `failed`, and another hall on a control node's port gave `invalid`. The session now knows when it has sent a request, and both give `unknown` from then on.
