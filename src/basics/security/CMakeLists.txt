find_package(OpenSSL 3 REQUIRED GLOBAL)
trainline_component(security trainline_config OpenSSL::SSL Boost::headers Threads::Threads)
