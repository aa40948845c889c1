add_layer(base fmt::fmt tl::expected nlohmann_json::nlohmann_json PkgConfig::xxhash PkgConfig::zstd)
