apiVersion: v2
name: bucketbound
description: A distributed SQL database whose only durable store is one S3 bucket
version: 0.1.0
appVersion: 0.1.0
