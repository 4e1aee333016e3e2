trainline_component(http trainline_security Boost::url)
