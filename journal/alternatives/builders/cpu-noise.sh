#!/usr/bin/env bash
# cpu-noise.sh SPINNERS SEED SECONDS: bursts of busy processes, for the sweep in journal/takeover.md.
# A burst lasts 0.2 to 2 s, and the next one comes 0 to 20 s later.
RANDOM=$2
while ((SECONDS < $3)); do
  sleep "$((RANDOM % 20000))e-3"
  length="$((200 + RANDOM % 1800))e-3"
  for ((i = 0; i < $1; i++)); do setsid -w timeout "$length" sh -c 'while :; do :; done' & done
  wait
done
