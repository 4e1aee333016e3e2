add_library(unruly MODULE unruly.cpp)
target_include_directories(unruly PRIVATE ${PROJECT_SOURCE_DIR}/src/basics)
