find_package(benchmark REQUIRED)

set(alternatives ${PROJECT_SOURCE_DIR}/journal/alternatives)
add_executable(bench_codec codec_bench.cpp ${alternatives}/library_encoder.cpp)
target_include_directories(bench_codec PRIVATE ${alternatives})
target_link_libraries(bench_codec PRIVATE trainline_processing trainline_sources
                                          benchmark::benchmark)
