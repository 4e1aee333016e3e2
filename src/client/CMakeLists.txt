trainline_component(client trainline_protocol $<TARGET_NAME_IF_EXISTS:trainline_net>)
