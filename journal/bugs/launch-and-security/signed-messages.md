# Altered packets could delete a run

A model that tested the guards found it. Links proved both ends as they opened, and then trusted every byte. A relay that changed one letter of `run edit` had it obeyed.

Each end's nonce is now the public half of a new X25519 key, which the handshake's signatures already cover. The handshake keeps its size and its round trips.
Each way of each connection gets a key from that, and every message an HMAC with its place in the connection. A message that fails breaks the link.

Signing only clients' requests would not do: a forged catalog entry or snapshot makes a storage node delete as well. So all messages are signed, and all payloads but the frames and pieces that nodes send.
Those stay open to a deliberate change. It costs 17 bytes and two HMACs a message, in halls with credentials only. The CPU that this takes at the hall's rate was not measured.

`tests/system/test_altered_requests.py` and `tests/unit/net/frame_signer_test.cpp` show it.
