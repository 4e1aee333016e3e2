// libca tells which IOC has a channel only by the name of its host, which two IOCs can share. This
// takes the place of libCom's lookup, since the dynamic linker searches a plugin before the
// libraries that it loads. With no name found, libca gives the address.
extern "C" [[gnu::visibility("default")]] unsigned
// NOLINTNEXTLINE(readability-identifier-naming)
ipAddrToHostName(const void* /*address*/, char* /*name*/, unsigned /*room*/) {
  return 0;
}
