add_executable(simulate_full_hall main.cpp trial.cpp)
target_link_libraries(simulate_full_hall PRIVATE trainline_sim CLI11::CLI11)
add_executable(simulate_spots spots.cpp)
target_link_libraries(simulate_spots PRIVATE trainline_sim CLI11::CLI11)

add_test(NAME Simulate.FullHallBenchmark
         COMMAND simulate_full_hall --modules 8 --builders 16 --storage 8 --trains 96 --load 0.5 --faults)
