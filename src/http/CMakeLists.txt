trainline_component(http trainline_config Boost::headers Threads::Threads)
