add_layer(engine base net spdlog::spdlog ${NATS_LIBRARY})

if(PATCHCENSUS_WITHOUT_NODES)
  set_source_files_properties(nats_connection.cpp PROPERTIES HEADER_FILE_ONLY ON)
  target_sources(engine PRIVATE ${PROJECT_SOURCE_DIR}/deploy/conda/without_nats.cpp)
endif()
