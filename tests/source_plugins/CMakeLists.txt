add_library(fickle MODULE fickle.cpp)
target_include_directories(fickle PRIVATE ${PROJECT_SOURCE_DIR}/src/basics)
