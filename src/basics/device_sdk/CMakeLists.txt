# Only headers, so that a plugin needs no symbol from the program that loads it.
add_library(trainline_device_sdk INTERFACE)
target_include_directories(trainline_device_sdk INTERFACE ${PROJECT_SOURCE_DIR}/src/basics)
