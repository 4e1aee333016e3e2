# Copies SOURCE to OUTPUT with the text RIGHT replaced by WRONG. If RIGHT is gone, the copy is sound,
# and the test that expects a failure says so without breaking anyone's build.
file(READ ${SOURCE} text)
string(REPLACE "${RIGHT}" "${WRONG}" planted "${text}")
if(planted STREQUAL text)
  message(WARNING "${SOURCE} no longer has '${RIGHT}': update tests/sim/CMakeLists.txt")
endif()
file(WRITE ${OUTPUT} "${planted}")
