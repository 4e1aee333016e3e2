trainline_component(http trainline_security Boost::headers Threads::Threads)
