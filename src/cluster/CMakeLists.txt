add_layer(cluster analyses spdlog::spdlog)
