add_library(awkward MODULE awkward.cpp)
target_link_libraries(awkward PRIVATE trainline_device_sdk)
