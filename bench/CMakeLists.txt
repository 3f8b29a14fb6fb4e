add_subdirectory(languages)
