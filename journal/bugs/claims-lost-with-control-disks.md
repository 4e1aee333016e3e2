# Open: claims are lost with all the control nodes' disks

A model that had not written the code found this by reading. Claims on devices are only in etcd. If all control nodes lose their disks, a second server for the same devices is granted them with no `disown`.

A running server enters its claims again within 2 s of reaching the control nodes, and the later of the two then exits. So both drive the hardware for as long as the first is cut off.

No fix has been built. The claims would have to be stored on the storage nodes with the catalog, or a new hall would have to refuse every server until an operator has vouched for it. Claims that expire were rejected earlier, since devices must work without the control nodes.

`tests/system/devices/test_known_devices.py` shows it, as an expected failure.
