apiVersion: v2
name: bucketbound
description: A distributed SQL database whose only durable store is one S3 bucket
version: 0.2.0
appVersion: 0.2.0
