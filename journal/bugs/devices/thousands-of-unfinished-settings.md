# Commands timed out behind thousands of unfinished settings

A model found this in the manual and the history of 0.3.1. It took a stalled disk and a busy machine.

## Cause

A client asked after each unfinished command once a second, through every broker.

## Fix

It now asks about 200 times a second in all. An answer about one command keeps all those at that server's incarnation alive, so silence is still noticed in 10 s.

## Tests

`Requester.AsksLittleAfterThousandsOfSettingsThatWaitForADisk`.

## Cost, and what was tried

If both copies of a command's last answer are lost while 5,000 are unfinished, the client learns of its end up to 25 s late.
