add_layer(api control net OpenSSL::SSL ZLIB::ZLIB)

# The server answers with the very description that the documents hold.
set(openapi ${PROJECT_SOURCE_DIR}/docs/openapi.json)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${openapi})
file(READ ${openapi} openapi_text)
file(CONFIGURE OUTPUT generated/api/openapi.inc CONTENT "R\"json(@openapi_text@)json\"\n" @ONLY)

include(${PROJECT_SOURCE_DIR}/cmake/page.cmake)
embed_page(generated/api/page_files.inc)
target_include_directories(api PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
