from django.db import models


class Customer(models.Model):
    name = models.CharField(max_length=40, unique=True)
    balance = models.BigIntegerField(default=0)


class Order(models.Model):
    customer = models.ForeignKey(Customer, models.CASCADE)
    placed_at = models.DateTimeField(null=True)
    due_on = models.DateField(null=True)
    delay = models.DurationField(null=True)
